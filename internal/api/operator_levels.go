package api

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
)

func (s *operatorAPI) addLevelRoutes() {
	serve(s.Server, s.operating("POST /v1/activation", "activate", "Activate the newest level, once every node runs a program that knows it"), s.activate)
	serve(s.Server, route{pattern: "GET /v1/activation", name: "activation", summary: "Fetch the region's signed word that it has activated the newest level"}, s.activation)
	serve(s.Server, s.operating("GET /v1/old-purses", "oldPurses", "Count the travel purses here that the switch to level 4 sends home"), s.oldPurses)
}

func (s *operatorAPI) activate(ctx context.Context, _ *struct{}) (charter.Activation, error) {
	if err := s.node.Activate(ctx); errors.Is(err, node.ErrNotUpgraded) {
		return charter.Activation{}, refuse(client.CodeCannot, "%v", err)
	} else if err != nil {
		return charter.Activation{}, err
	}
	s.log.Warn("an operator activated a level", "level", s.node.Level(), "key", bearer(ctx))
	return s.signActivation()
}

func (s *operatorAPI) activation(ctx context.Context, _ *struct{}) (charter.Activation, error) {
	if err := s.node.CatchUp(ctx); err != nil {
		return charter.Activation{}, err
	}
	return s.signActivation()
}

func (s *operatorAPI) signActivation() (charter.Activation, error) {
	activation, err := s.node.Activation()
	if err != nil {
		return activation, refuse(client.CodeCannot, "%v", err)
	}
	return activation, nil
}

func (s *operatorAPI) oldPurses(ctx context.Context, _ *struct{}) ([]client.OldPurses, error) {
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	all := []client.OldPurses{}
	for _, home := range s.node.Charter().Regions {
		old, err := s.oldPursesOf(ctx, home.ID)
		if err != nil {
			return nil, err
		}
		if old.Home = home.Name; old.Count > 0 {
			all = append(all, old)
		}
	}
	return all, nil
}

// oldPursesOf takes a turn for each few purses, so that payments need not wait for them all.
func (s *operatorAPI) oldPursesOf(ctx context.Context, home charter.RegionID) (old client.OldPurses, err error) {
	var next charter.AccountID
	countSome := func(view *store.View) error {
		var purses []charter.AccountID
		purses, next = view.OldPurses(home, next)
		for _, purse := range purses {
			old.Count++
			old.Sum += view.Balance(purse)
		}
		return nil
	}
	for {
		if err := s.peek(ctx, countSome); err != nil || next == 0 {
			return old, err
		}
	}
}

func (s series) levels(status client.Status) {
	series{s.metrics, prometheus.Labels{"version": status.Version}}.gauge("build_info", "1, with the program's version.", 1)
	s.gauge("max_level", "The highest level that the program knows.", float64(status.MaxLevel))
	s.gauge("level", "The level that the region has activated.", float64(status.Level))
	s.gauge("network_level", "The level to which the network has switched, as far as the region has heard.", float64(status.NetworkLevel))
}
