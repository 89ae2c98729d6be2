// What the browser remembers of transfers. One address may serve another network later, so each
// network has records of its own.

export let network = null;

export const openRecords = (id) => (network = id);

const nameOf = ({ submitter, id }) => `unsettled/${network}/${submitter}/${id}`;

const stored = (prefix) =>
  Object.entries(localStorage).filter(([name]) => name.startsWith(prefix)).sort().map(([name, text]) => [name, JSON.parse(text)]);

/**
 * The transfers that were signed in this browser, from before they are sent until their outcome is
 * certified. A reload, another tab and a later day all find them. Each has its `submitter`, its
 * `id` and `isPutOff`. Until they are stripped, it also has the signed `request`, and the `form` as
 * it was typed.
 */
export const unsettled = {
  all: () => stored(`unsettled/${network}/`).map(([, transfer]) => transfer),
  has: (transfer) => localStorage.getItem(nameOf(transfer)) != null,
  get: (transfer) => JSON.parse(localStorage.getItem(nameOf(transfer))),
  keep: (transfer) => localStorage.setItem(nameOf(transfer), JSON.stringify(transfer)),
  forget: (transfer) => localStorage.removeItem(nameOf(transfer)),
  /** Removes the accounts, amounts and references, of every network. The ids stay, lest one be paid again. */
  strip() {
    for (const [name, { submitter, id, isPutOff }] of stored("unsettled/")) localStorage.setItem(name, JSON.stringify({ submitter, id, isPutOff }));
  },
};

/** The transfer that this tab last sent or followed. */
export const followed = {
  get: () => JSON.parse(sessionStorage.getItem(`followed/${network}`)),
  set: (transfer) => sessionStorage.setItem(`followed/${network}`, JSON.stringify(transfer)),
};
