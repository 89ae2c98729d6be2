// What the browser remembers of transfers. One address may serve another network later, so each
// network has records of its own.

let network = null;

export const openRecords = (id) => (network = id);

const nameOf = ({ submitter, id }) => `unsettled/${network}/${submitter}/${id}`;

/**
 * The transfers that were signed in this browser, from before they are sent until their outcome is
 * certified. A reload, another tab and a later day all find them. Each has its `submitter`, its
 * `id`, the signed `request`, the `form` as it was typed, and `isPutOff`.
 */
export const unsettled = {
  all: () =>
    Object.entries(localStorage).filter(([name]) => name.startsWith(`unsettled/${network}/`)).sort().map(([, text]) => JSON.parse(text)),
  has: (transfer) => localStorage.getItem(nameOf(transfer)) != null,
  keep: (transfer) => localStorage.setItem(nameOf(transfer), JSON.stringify(transfer)),
  forget: (transfer) => localStorage.removeItem(nameOf(transfer)),
};

/** The transfer that this tab last sent or followed. */
export const followed = {
  get: () => JSON.parse(sessionStorage.getItem(`followed/${network}`)),
  set: (transfer) => sessionStorage.setItem(`followed/${network}`, JSON.stringify(transfer)),
};
