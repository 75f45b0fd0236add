package demo

import (
	"context"
	"errors"
	"io/fs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

const (
	supplyEach  charter.Amount = 1_000_000_00
	balanceEach charter.Amount = 1_000_00
)

// A Member is a sample account. Its key file has its name.
type Member struct {
	Name    string `json:"name"`
	Region  string `json:"region"`
	Address string `json:"address"`
	// Secret lets a browser play the member. It guards only play money.
	Secret *charter.Secret `json:"secret"`
}

func tradesOf(i int, region string) []string {
	trades := [][]string{{"baker", "fisher", "weaver"}, {"crofter", "smith", "potter"}, {"pilot", "grocer", "nurse"}}
	if i < len(trades) {
		return trades[i]
	}
	return []string{region + "-baker", region + "-fisher"}
}

// settle issues a region's supply, and opens and funds its members. The orders
// have fixed ids, so doing it at every start finishes what an earlier one left
// undone, and repeats nothing.
func (d *Demo) settle(ctx context.Context, region *localnet.Region, names []string) error {
	keys, err := d.memberKeys(names)
	if err != nil {
		return err
	}
	trustees, issue := d.Network.Trustees, order.Issue{Number: 1, Amount: supplyEach}
	if _, err := region.Client().As(trustees[0]).Send(ctx, charter.Treasury, order.ID{1}, issue, trustees[1]); err != nil {
		return err
	}
	var open order.Open
	for i, key := range keys {
		open.Members = append(open.Members, order.Member{Key: key.Secret.Key(), Name: "The " + names[i]})
	}
	receipt, err := region.Client().As(region.Registrars[0]).Send(ctx, charter.Treasury, order.ID{2}, open)
	if err != nil {
		return err
	}
	address, err := d.Network.Charter.ParseAddress(receipt.Opened)
	var fund order.PayMany
	for i, key := range keys {
		key.Account = d.Network.Charter.FormatAddress(address)
		err = errors.Join(err, key.Update(d.Network.KeyFile(names[i])))
		d.Members = append(d.Members, Member{names[i], region.Name, key.Account, key.Secret})
		fund.Shares = append(fund.Shares, order.Share{To: address.Account, Amount: balanceEach, Memo: "welcome"})
		address.Account++
	}
	if err == nil {
		_, err = region.Client().As(region.Treasurer).Send(ctx, charter.Treasury, order.ID{3}, fund)
	}
	return err
}

func (d *Demo) memberKeys(names []string) (keys []home.KeyFile, err error) {
	for _, name := range names {
		key, err := home.ReadKeyFile(d.Network.KeyFile(name))
		if errors.Is(err, fs.ErrNotExist) {
			key = home.KeyFile{Secret: charter.NewSecret()}
			err = key.Create(d.Network.KeyFile(name))
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
