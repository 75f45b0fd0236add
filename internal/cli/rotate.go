package cli

type rotateCommand struct {
	Where homeFlag `embed:""`
	// TLS retires the key by which peers know this node; there is no gain to measure. It is off since such keys can
	// change only one node at a time. Use it if the key may be known, or in a round of all five. See journal/peers.md.
	TLS bool `help:"Replace its TLS key as well. One amendment can carry only one node's."`
}

func (c rotateCommand) Help() string {
	return "The new keys wait until an amendment names them. Restart the node before that, so that it holds them."
}

func (c rotateCommand) Run(s *session) error {
	h, err := c.Where.open()
	if err != nil {
		return err
	}
	if err := h.Rotate(c.TLS); err != nil {
		return err
	}
	return s.reportCard(h)
}
