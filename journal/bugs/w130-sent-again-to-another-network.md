# W130. "Send it again" paid on another network

**Status.** Fixed.

**Found by** an independent test, by a language model, twice, in a tab that had been in the background.

A tab kept an unsettled transfer, and its address then served a new network with the same tokens. Until the tab's next picture, about a second later, **Send it again** paid the old transfer on the new network.

We had assumed that what the browser keeps is signed for one network, and so checked the network only when signing. That was true in format 1. Since requests travel in signed frames, a request without co-payers has no signature until it is sent.

**Fix.** What `sign` returns now names its network, and `send` refuses another. The field is required, so a tab of an earlier release is refused too.
A lookup had the same fault: the new network could call the old transfer too late. So the page names its network in a header of every call but the picture, and one guard answers 409. The tab then says that the outcome is unknown, which is true.

Having the page fetch the picture before it sends would only have narrowed the gap.

**Test.** `test_a_tab_neither_sends_nor_looks_up_a_transfer_on_another_network`, with two real networks.
