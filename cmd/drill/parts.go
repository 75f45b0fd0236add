package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// part holds what every part needs to reach a network that runs elsewhere.
type part struct {
	Network string `help:"A copy of the network's layout." required:"" placeholder:"DIR"`
	Save    string `help:"Where this part's record goes." required:"" placeholder:"FILE"`
	Seed    uint64 `help:"The default is a fresh one. No two shares may have the same."`
}

func (p part) options() drill.Options {
	return drill.Options{Network: p.Network, Save: p.Save, Seed: p.Seed, Scale: 1, Progress: os.Stderr}
}

type layOutCommand struct{ drill.Layout }

func (c *layOutCommand) Run() error { return drill.LayOut(c.Layout) }

type skyCommand struct{ drill.SkyPart }

func (c *skyCommand) Run(ctx context.Context) error { return drill.PlaySky(ctx, c.SkyPart, os.Stderr) }

type noteCommand struct{ drill.Note }

func (c *noteCommand) Run() error { return drill.SaveNote(c.Note) }

type populateCommand struct {
	Part     part  `embed:""`
	Accounts []int `help:"How many for each region in turn. The last number serves for the rest." required:""`
	Phones   bool  `help:"Give them the names and histories that offer --phones needs."`
	Payments int   `help:"Then make so many payments in each region, of which only sums are recorded."`
}

func (c *populateCommand) Run(ctx context.Context) error {
	options := c.Part.options()
	options.Phones = c.Phones
	return drill.PopulateAll(ctx, options, c.Accounts, c.Payments)
}

type offerCommand struct {
	Part part `embed:""`
	drill.Share
	At       int64 `help:"Begin at this Unix time." placeholder:"SECONDS"`
	Phones   bool  `help:"Pay as the wallet does, from a new phone each time, while tills watch."`
	Lopsided bool  `help:"Send half of the phones to the node that leads at the start."`
}

func (c *offerCommand) Run(ctx context.Context) error {
	options := c.Part.options()
	options.At = c.At
	options.Phones = c.Phones
	options.Lopsided = c.Lopsided
	enough, stop := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer stop()
	c.Enough = enough
	return drill.OfferShare(ctx, options, c.Share)
}

type unloadCommand struct {
	Part part `embed:""`
	drill.Flood
	At     int64   `help:"Begin at this Unix time." placeholder:"SECONDS"`
	Scale  float64 `help:"Multiplies the 30 million certificates." default:"1"`
	Days   int     `help:"How long the split lasted, in place of 21 days." placeholder:"N"`
	Phones bool    `help:"Give half of the certificates a memo, as flood --phones does."`
}

func (c *unloadCommand) Run(ctx context.Context) error {
	options := c.Part.options()
	options.At = c.At
	options.Scale = c.Scale
	options.Days = c.Days
	options.Phones = c.Phones
	return drill.UnloadFlood(ctx, options, c.Flood)
}

// shares are saved records, to be merged.
type shares struct {
	Records []string      `arg:"" help:"A saved record, or the shares of one." type:"existingfile"`
	Skew    time.Duration `help:"How far apart the clocks of the shares' machines may have been."`
}

func (s shares) load() (*record.Record, error) {
	r, err := record.Load(s.Records...)
	if err == nil {
		r.Skew = max(r.Skew, record.Time(s.Skew))
	}
	return r, err
}

type readBackCommand struct {
	Part   part   `embed:""`
	Shares shares `embed:""`
	Region string `help:"Read back this region alone, given its shares, and leave the checking for later."`
	Lines  uint64 `help:"Read back whole histories up to this many lines in all." default:"4000000"`
	Output output `embed:""`
}

func (c *readBackCommand) Run(ctx context.Context) error {
	r, err := c.Shares.load()
	if err != nil {
		return err
	}
	options := c.Part.options()
	options.Lines = c.Lines
	if c.Region != "" {
		return drill.ReadBackRegion(ctx, options, r, c.Region)
	}
	report, err := drill.ReadBack(ctx, options, r)
	if err != nil {
		return err
	}
	return c.Output.write(report)
}

type checkCommand struct {
	Shares shares `embed:""`
	Output output `embed:""`
}

func (c *checkCommand) Run() error {
	r, err := c.Shares.load()
	if err != nil {
		return err
	}
	return c.Output.write(drill.Judge(r, measure.Span{}))
}
