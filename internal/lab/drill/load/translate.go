package load

import (
	"errors"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// These tables turn the API's words into the record's. A word that is not here
// becomes a value that the checker accepts nowhere.
var (
	codes = map[client.Code]record.Code{
		client.CodeInsufficientFunds: record.InsufficientFunds,
		client.CodeUnknownPayee:      record.UnknownPayee,
		client.CodeExpired:           record.Expired,
		client.CodeAlreadySettled:    record.AlreadySettled,
		client.CodeIDConflict:        record.IDConflict,
		client.CodeBadSignature:      record.BadSignature,
		client.CodeNotEntitled:       record.NotEntitled,
		client.CodeWrongNetwork:      record.WrongNetwork,
		client.CodeNotFound:          record.NotFound,
	}
	lineKinds = map[string]record.LineKind{
		client.KindPaid: record.PaymentLine, client.KindReceived: record.PaymentLine,
		client.KindExported: record.ExportLine, client.KindImported: record.ImportLine, client.KindReturned: record.RefundLine,
	}
	states = map[string]record.State{
		client.ExportPending: record.Pending, client.ExportCancelling: record.Pending,
		client.ExportImported: record.Imported, client.ExportRefunded: record.Refunded,
	}
)

func (c *Crowd) replyOf(receipt client.Receipt, err error) record.Reply {
	reply := record.Reply{Time: receipt.Time, Balance: receipt.Balance, Export: exportID(receipt.Export), Replayed: receipt.Replayed}
	reply.Withheld = receipt.BalanceWithheld
	switch {
	case receipt.Refusal != "":
		reply.Answer = record.Refused
		reply.Code = c.codeOf(receipt.Refusal, err)
	case err == nil:
		reply.Answer = record.Applied
	case errors.Is(err, client.ErrRefused):
		reply.Answer = record.Rejected
		reply.Code = c.codeOf(client.CodeOf(err), err)
	case errors.Is(err, client.ErrNotNow):
		reply.Answer = record.NotNow
		reply.Code = c.codeOf(client.CodeOf(err), err)
	case errors.Is(err, client.ErrBusy):
		reply.Answer = record.Busy
	}
	return reply
}

func (c *Crowd) codeOf(code client.Code, err error) record.Code {
	if known, ok := codes[code]; ok {
		return known
	}
	if err != nil {
		code += ": " + client.Code(err.Error())
	}
	c.recorder.AddSurprise(string(code))
	return record.Surprise
}

func (c *Crowd) lineOf(line client.Line) record.Line {
	return record.Line{
		Seq: line.Seq, Time: line.Time, Kind: lineKinds[line.Kind], Amount: line.Amount, Balance: line.Balance,
		Counterparty: c.accountOf(line.Counterparty), Order: line.Order, Export: exportID(line.Export), Memo: record.MemoOf(line.Memo),
	}
}

// accountOf returns no account, which matches no order, for a bad address.
func (c *Crowd) accountOf(address string) record.Account {
	if address == "" {
		return record.Account{}
	}
	account, _ := c.charter.ParseAddress(address)
	return account
}

func exportID(id *client.ExportID) record.ExportID {
	if id == nil {
		return record.ExportID{}
	}
	return record.ExportID(*id)
}
