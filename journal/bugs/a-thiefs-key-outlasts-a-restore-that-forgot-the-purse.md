# A thief's key outlasts a restore that forgot the purse

- Kind: lost data
- State: open
- Test: `losses.TestAPurseThatHomeForgotRepeatsAReportFromBeforeItHeardOfTheRestore`

## How it showed

A tester, which was a model, restored home from a backup older than her purse. A stolen phone then added a key, and she revoked the phone at the purse. The added key stayed, and paid 800.

## What caused it

Home recorded when it told each purse that it knew of. It took any other purse to be a later one, and so to have seen the key.
Also, a report that is made before the purse's region has heard of the restore is lost with the old generation. Only a word from home draws it again, and home sends none to a purse that it has forgotten.

## What was tried

The first cause is fixed: for each other region home records where the streams' generation began, and a purse whose last word is older has not seen the key. That costs an added key about ten bytes for each region whose streams have been restarted. `TestAPurseThatHomeForgotTakesOnlyTheKeysThatWereAddedUnseen` shows it.
The tester's script still failed, and so showed the second cause. A forgotten purse must repeat its reports unasked, in bounded steps, and home must take them with no purse on its books. There was no time to build that.

## Known issue

The trustees' stop revokes the stolen phone, but not the keys that it added. Her history at home shows them, and she can revoke them there.
