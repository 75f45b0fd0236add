package cli

type resendCommand struct{}

func (resendCommand) Run(s *session) error {
	if err := s.readCharter(); err != nil {
		return err
	}
	orders := s.abandoned()
	if len(orders) == 0 {
		return s.report(fields{}, "Every order has had its answer.")
	}
	var worst error
	for _, signed := range orders {
		region, err := s.connect(signed.Region)
		if err != nil {
			return err
		}
		receipt, err := s.deliver(region, signed, true)
		if err == nil {
			s.report(receipt, "Applied once, at %s: %s", when(receipt.Time), s.describe(signed.Order))
			continue
		}
		f := failureOf(err)
		f.Message = s.describe(signed.Order) + "\n" + f.Message
		// One failure is returned, for the exit status; doubt outranks a refusal.
		if worst != nil && failureOf(worst).exit == exitUnknown {
			s.fail(f)
		} else {
			s.fail(worst)
			worst = f
		}
	}
	return worst
}
