# Bugs that the tests found

One line each: what was wrong, what found it, and the test that keeps it fixed.

| Bug | Found by | Regression test |
|---|---|---|
