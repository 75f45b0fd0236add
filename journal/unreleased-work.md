# The unreleased work

Commit 3ab0f487 holds work that was never released. Its fixes, tests and move of code are kept. Its features and speed work, beginning with [the archive](archive.md), are taken out.
