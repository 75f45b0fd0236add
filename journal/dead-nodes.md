# Dead nodes

## A stall
