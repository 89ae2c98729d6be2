// Uses the client that `openapi-generator generate -g typescript-fetch` makes. See `test_clients.py`.

import { writeFileSync } from "node:fs";
import {
  AccountsApi,
  Configuration,
  EntriesApi,
  ProblemFromJSON,
  ResponseError,
  TransfersApi,
} from "./index";

const [basePath, accessToken, payer, payee, ...keys] = process.argv.slice(2);
const client = new Configuration({ basePath, accessToken });
const transfers = new TransfersApi(client);

function pay(idempotencyKey: string, amount: number) {
  const [debits, credits] = [payer, payee].map((account) => [{ account, amount }]);
  return transfers.createTransfer({ idempotencyKey, newTransfer: { debits, credits }, wait: 60 });
}

async function save(id: string, name: string) {
  const receipt = await transfers.getReceipt({ id });
  writeFileSync(name, Buffer.from(await receipt.arrayBuffer()));
}

async function problemOf(call: Promise<unknown>) {
  const refusal = await call.catch((error: unknown) => error);
  if (!(refusal instanceof ResponseError)) throw refusal;
  return ProblemFromJSON(await refusal.response.json());
}

async function main() {
  const paid = await pay(keys[0], 1250);
  const found = await transfers.getTransfer({ id: paid.id! });
  console.log(`${paid.status} ${found.debits![0].amount}`);
  await save(paid.id!, "committed.receipt");

  const { code, request } = await problemOf(pay(keys[1], Number.MAX_SAFE_INTEGER));
  console.log(`${code} ${request!.debits![0].amount}`);
  await save(request!.id!, "aborted.receipt");

  const change = { account: payer, change: "freeze", idempotencyKey: keys[2], wait: 60 } as const;
  const frozen = await new AccountsApi(client).changeAccount(change);
  console.log(`${frozen.status} ${frozen.change}`);
  const statement = await new EntriesApi(client).getStatement({ account: payer });
  console.log(`${statement.data[0].balance}`);

  // JavaScript rounds this amount to 2^53 before anything is sent.
  console.log((await problemOf(pay(keys[3], 9_007_199_254_740_993))).code);
}

main();
