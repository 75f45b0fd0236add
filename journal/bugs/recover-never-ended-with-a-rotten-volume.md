# One rotten volume kept `recover` from drafting any correction

- Kind: crash or hang
- State: fixed
- Test: `recover_history.txtar`

## How it showed

A model acting as a tester found it. `recover` reopened the region, and then exited 1 at every run. A forgotten export was never charged.

## What caused it

A volume that could not be sent ended the run. Behind that, a round asked the nodes for their books with every volume, which none could give.

## How it was fixed

Such a volume is mentioned, and the run goes on. A round takes the books without the volumes that no node has, as `backup make` does. [The last step](recover-said-done-with-history-missing.md) asks for them.

## What it cost

Books that lack a volume cannot be audited, so the trustees approve each adjustment by name.
