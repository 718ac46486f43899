# Undo brought the key back after a sign-out

Found by an independent tester (a model) of the dashboard.

**How it showed.** After a sign-out, Ctrl+Z, Ctrl+Shift+Z and Enter signed the next person in as the administrator. Undo
also restored typed messages.

**Cause.** Resetting a form leaves the document's undo history, and no script can clear that.

**Fix.** A sign-out, also that of a revoked key, reloads the page. Replacing each input by a copy would have covered only
the inputs that exist today.

**Cost.** A sign-out while the coordinator is down ends on the browser's error page.

**Test.** `test_undo_restores_no_input` in `tests/dashboard/test_sign_out.py`. Without the fix it failed in Chromium, and
passed in Firefox.
