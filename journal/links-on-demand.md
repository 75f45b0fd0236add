# Links on demand

A region called every peer at once, and each called back. It now calls for cargo, a few at a time.
