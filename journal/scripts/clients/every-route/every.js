const made = require("./index");
const [basePath, ...tokens] = process.argv.slice(2);
const api = (name, n) => new made[`${name}Api`](new made.Configuration({ basePath, accessToken: tokens[n - 1] }));
const key = () => ({ idempotencyKey: `${Date.now()}/${Math.random()}` });
const legs = (from, to, amount) => ({ debits: [{ account: from, amount }], credits: [{ account: to, amount }] });

async function t(name, n, operation, given) {
  try {
    const got = await api(name, n)[operation](given);
    const text = got instanceof Blob ? await got.text() : JSON.stringify(got);
    console.log(`ok ${operation}: ${text.replace(/[^!-~]+/g, " ").slice(0, 130)}`);
    return got;
  } catch (error) {
    console.log(`FAILED ${operation}: ${error} ${await error.response?.text()}`);
  }
}

(async () => {
  for (const it of ["getHealth", "getReadiness", "getMetrics", "getNetwork", "getWebhook"]) await t("Operations", 2, it);
  const { id } = await t("Transfers", 1, "createTransfer", { ...key(), newTransfer: { ...legs("1:11", "2:11", 100), reference: "Müller €", endToEnd: "E" } });
  for (const it of ["getTransfer", "getReceipt"]) await t("Transfers", 1, it, { id });
  const read = { account: "2:11", balances: true, names: true };
  const [entry] = (await t("Entries", 2, "getStatement", read)).data;
  for (const it of ["getCooperativeStatement", "exportStatement", "exportCooperativeStatement", "exportCamt053", "getPositions", "exportPositions"]) await t("Entries", 2, it, read);
  await t("Entries", 2, "getProgress");
  await t("Entries", 2, "getCreditProof", entry);
  await t("Transfers", 2, "createReturn", { ...key(), newReturn: { account: "2:11", transfer: entry.transfer, reason: "AC04" } });
  for (const change of ["open", "freeze", "unfreeze", "close"]) await t("Accounts", 1, "getAccountChange", await t("Accounts", 1, "changeAccount", { ...key(), account: "1:99999999999", change }));
  for (const it of ["getAccount", "getBalance", "listAccounts", "exportAccounts"]) await t("Accounts", 1, it, { account: "1:11", beforeMs: Date.now() });
  for (const [end, acceptance] of [["acceptReservation", {}], ["acceptReservation", { amount: 4 }], ["rejectReservation"]]) {
    const reserved = await t("Reservations", 1, "createReservation", { ...key(), newReservation: { ...legs("1:12", "2:12", 9), expiresInS: 60 } });
    const id = (await t("Reservations", 2, "getNotices", { wait: 1 })).data.at(-1).reservation;
    await t("Reservations", 2, end, { ...key(), id, acceptance });
    await t("Reservations", 1, "getReservation", reserved);
  }
  const debits = [{ account: "1:13", amount: 1 }, { account: "2:13", amount: 1 }];
  const joint = await t("Transfers", 1, "createTransfer", { ...key(), newTransfer: { debits, credits: [{ account: "3:13", amount: 2 }], endToEnd: "J", fullVote: true } });
  await t("CoPayers", 1, "addSignature", { id: joint.id, consent: await t("CoPayers", 2, "signProposal", joint) });
  await t("Transfers", 1, "createTransfers", { batch: { transfers: [{ ...key(), ...legs("1:14", "2:14", 1) }] } });
  await t("Transfers", 1, "sendMessage", { body: new Blob([require("fs").readFileSync("../pay.xml")]) });
})();
