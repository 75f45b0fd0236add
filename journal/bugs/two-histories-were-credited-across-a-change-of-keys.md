# Two histories were both credited when the first came under retired keys

- Kind: lost data
- State: fixed
- Test: `ledger.TestTwoHistoriesAreNotBothCreditedWhenTheFirstCameUnderRetiredKeys`, `ledger.TestACertificateSettlesAloneBeyondOneUnderRetiredKeys`

## How it showed

Ada sent Cai all her 100, and it arrived after her region had changed its keys. Her region's disks were put back, and she sent him 1, 1 and 98. The last came alone, and Cai held 198.

## What caused it

Nothing was kept of a checkpoint under retired keys, since a thief may have made it. So the second history's [outages](two-histories-are-credited-across-a-gap.md) were compared with none.

## How it was fixed

The largest such checkpoint is kept apart. It halts nothing, but a slice that disagrees with it waits until its gap is filled, and then the roots are compared.

## What it cost

Someone with retired keys and a true record can make certificates beyond a gap wait, until the keys in force have brought a checkpoint as large as his.
