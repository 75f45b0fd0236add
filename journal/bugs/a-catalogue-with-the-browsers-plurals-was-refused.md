# A catalogue with the browser's plurals was refused

- Kind: wrong answer
- State: fixed
- Test: `language.TestACatalogueMayHaveThePluralFormsOfAnyBrowser`, `language.TestADraftHasTodaysPluralForms`

## How it showed

A tester, which was a model, gave Maltese, Cebuano and Hebrew the forms that browsers ask for. `language check` refused all three.

## What caused it

It wanted exactly the forms of x/text, whose tables are an old CLDR's.

## How it was fixed

A table has the 24 languages in which CLDR 48 counts otherwise, found by asking Node's `Intl.PluralRules` about every tag of two or three letters. Drafts go by it. A catalogue may have the newer forms or the older, and any more of CLDR's six, such as French's for millions.

## What it cost

A form that its language never uses is no longer refused.
