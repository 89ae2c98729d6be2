# W46: a console's tab that outlived its network paid twice

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A network was deleted and made anew, and the new link was opened in the old tab. The page still showed an old balance as certified. A transfer that was left unsettled was forgotten when the tab was reopened, and was sent again.

**Cause.** The browser keeps unsettled transfers under their network's id. The page took that id once, from its first picture.

**Fix.** The page reloads, with empty forms, as soon as a picture is of another network. A click can come before that picture, so the page also names its network when it asks for a signature, and the console refuses another's.

**Tests.** In a real browser, `test_a_tab_that_outlives_its_network_forgets_no_transfer` failed before. `test_nothing_is_signed_for_a_page_of_another_network` has the click.

**Cost.** None.

An independent test, by a language model, deleted a real network under an open tab. The page dropped its balance, and a later tab found the unsettled transfer.
