# Spreadsheets took a node past its memory

- Kind: load
- State: fixed
- Test: `sheet.TestAFileKeepsNoMoreCellsThanItsSizeAllows`

## How it showed

A tester, which was a model, sent one node a roll whose rows ended in 16,381 empty cells, and two files of one short column, all within their sizes. Its peak was 2.3 to 2.6 GiB.

## What caused it

The reader kept every record and every empty cell, at up to a hundred times its size, and only rolls bounded their lines.

## How it was fixed

It keeps no empty cell at a row's end, and refuses a file once it has more rows or cells than a true one of its size could. The same three files then took the node to 876 MiB.

## What it cost

A file may have 1,048,576 rows, or one for each 16 bytes if that is more, and eight times as many cells.
