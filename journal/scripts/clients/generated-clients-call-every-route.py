"""The generated Java and TypeScript clients call every route but the feed, at a gateway of several over HTTPS.

It needs java, mvn, node, GENERATOR and TSC, the TypeScript compiler. See ../lib/dev.py.
"""

from several import *


def main():
    network("--currency", "EUR")
    trust = certify()
    several()
    cli("webhook", "set", f"http://127.0.0.1:{PORT + 61}/", "--as", 2)
    spawn([sys.executable, "-m", "http.server", "--bind", "127.0.0.1", str(PORT + 61)], "receiver.log")
    gateway = httpx.Client(base_url=URL, verify=trust, trust_env=False, headers={"Authorization": f"Bearer {token(1)}"})
    given, said = f"{URL} {token(1)} {token(2)}", ""
    for language, command in {
        "java": f"mvn -o -B -q compile dependency:build-classpath -Dmdep.outputFile=libraries && java -cp target/classes:$(cat libraries) {CLIENTS}/every-route/Every.java",
        "typescript-fetch": f"$TSC --strict --skipLibCheck --target es2022 --module commonjs index.ts && cp {CLIENTS}/every-route/every.js . && NODE_EXTRA_CA_CERTS=../cert.pem node every.js",
    }.items():
        generate(gateway, language)
        open("pay.xml", "w").write(pacs008(language, "1:5", "2:5", 100))
        done = subprocess.run(f"{command} {given}", shell=True, cwd=language, capture_output=True, text=True)
        print(done.stdout, done.stderr)
        said += done.stdout
        done.returncode == 0 or cannot(f"the {language} program did not end")
    wrong("some calls failed") if "FAILED" in said else right("every call worked")


run(main)
