"""Names the open known issue that a break looks like. That hides nothing: the break is printed,
counted and kept as any other, and the check still exits 1."""

import re
import tomllib
from fnmatch import fnmatch
from pathlib import Path

HERE = Path(__file__).parents[1]
ISSUES = HERE.parents[1] / "README.md"


def open_issues():
    """The entries of known-issues.toml whose ids the README still lists as open."""
    listed = re.findall(r"\*\*([A-Z]\d+)\b", ISSUES.read_text())
    issues = tomllib.loads((HERE / "known-issues.toml").read_text()).get("issue", [])
    return [issue for issue in issues if issue["id"] in listed]


def issues_of(issues, scenario, promise, text):
    return sorted(
        {
            issue["id"]
            for issue in issues
            if promise in issue["promises"]
            and any(fnmatch(scenario, pattern) for pattern in issue["scenarios"])
            and re.search(issue["text"], text)
        }
    )
