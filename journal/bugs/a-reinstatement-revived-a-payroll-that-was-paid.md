# A reinstatement revived a payroll that had been paid meanwhile

- Kind: lost data
- State: fixed
- Test: `api.TestASuspendedTreasurersProposalsStayListedAndVoid`, `api.TestADismissedTreasurersProposalsStayListedAndVoid`

## How it showed

A tester, which was a model, suspended a treasurer whose wages and boat were waiting for approval. Another treasurer proposed both again, and they were paid. Once she was reinstated her proposals waited again, and were paid too.

## What caused it

The nodes listed only the proposals of treasurers who serve, so a suspension hid hers and a reinstatement showed them. Her paid proposals vanished too, and with them the warning that a payment has just been made.

## How it was fixed

Every treasurer's proposals stay listed, and those that waited are `lapsed` while she does not serve. From level 5 a reinstatement marks all of hers as void. A dismissed key needs no mark, since it never returns.

The mark is not a rule about money: a draft that both officers have signed is still good, but no node offers it for approval. To refuse it by its deadline was considered, and would have refused the new drafts of programs that give short ones.

## What it cost

She must propose again what still wants paying. Below level 5 a reinstatement still revives them, as each trustee is told.
