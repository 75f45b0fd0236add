package store

// Usage is what a node has counted against budgets. Its rows are committed with the entries that
// they count, and travel in snapshots. They depend on each node's settings and on how full its disk
// is, so replicas may differ in them, and no digest or seal covers them.

// PutUsage writes a row of usage, or deletes it if value is nil. Call it only from within Apply.
func (s *Store) PutUsage(key, value []byte) {
	s.books.replace(append([]byte{usageSpace}, key...), nil, value)
}

// ReadUsage visits every row of usage. What it passes lasts for one call.
func (s *Store) ReadUsage(visit func(key, value []byte) error) error {
	return s.View(func(v *View) error {
		for key, value := range scan(v.books.rows, []byte{usageSpace}, []byte{usageSpace + 1}) {
			if err := visit(key[1:], value); err != nil {
				return err
			}
		}
		return nil
	})
}
