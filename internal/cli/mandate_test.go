package cli

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

func TestAnOrderAboutAMandateIsSentWhateverBecomesOfItsTwins(t *testing.T) {
	all := []order.Body{order.EndMandate{Name: "one twin"}, order.EndMandate{Name: "another"}, order.EndMandate{Name: "hers"}}
	for code, isDone := range map[client.Code]bool{client.CodeNotCopied: false, client.CodeBusy: false, client.CodeNoMandate: true} {
		var sent []order.Body
		_, err := sendAfter(all[:2], all[2], outbox.Flags{}, func(_ outbox.Flags, body order.Body) (client.Receipt, error) {
			if sent = append(sent, body); len(sent) == 1 {
				return client.Receipt{}, &failure.Error{Code: code}
			}
			return client.Receipt{}, nil
		})
		if !slices.Equal(sent, all) || isDone != (err == nil) {
			t.Errorf("after %s, %v were sent, and the answer is %v", code, sent, err)
		}
	}
}
