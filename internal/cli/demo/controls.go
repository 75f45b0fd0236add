package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A Scene is what GET /demo/ tells a page about the demo that it is part of.
type Scene struct {
	Regions []SceneRegion `json:"regions"`
	Members []Member      `json:"members"`
	Cut     []string      `json:"cut"`
}

// A SceneRegion gives a page all it needs to play a region's officers.
type SceneRegion struct {
	Name      string          `json:"name"`
	Desk      string          `json:"desk"`
	Operator  *charter.Secret `json:"operator"`
	Registrar *charter.Secret `json:"registrar"`
	Treasurer *charter.Secret `json:"treasurer"`
}

// A Reply is the answer to POST /demo/CONTROL?region=NAME. The controls are
// cut, restore, kill and boat; a boat takes its ports of call in order.
type Reply struct {
	Said string   `json:"said"`
	Cut  []string `json:"cut"`
}

type control func(context.Context, []*localnet.Region) (said string, err error)

func (d *Demo) controls() *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /demo/{$}", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, d.scene()) })
	routes.Handle(HandsetPath, http.NewCrossOriginProtection().Handler(http.HandlerFunc(d.serveHandset)))
	for name, control := range map[string]control{
		"boat": d.sail,
		"cut": inOneRegion(func(_ context.Context, region *localnet.Region) (string, error) {
			d.setCut(region, true)
			return region.Name + " is cut off from every other region.", nil
		}),
		"restore": inOneRegion(func(_ context.Context, region *localnet.Region) (string, error) {
			d.setCut(region, false)
			return region.Name + " has its link again.", nil
		}),
		"kill": inOneRegion(func(ctx context.Context, region *localnet.Region) (string, error) {
			leader, err := d.killLeader(ctx, region)
			return fmt.Sprintf("Killed the leader, %v. It restarts in %v.", leader, Downtime), err
		}),
	} {
		routes.Handle("POST /demo/"+name, http.NewCrossOriginProtection().Handler(d.serve(control)))
	}
	return routes
}

func (d *Demo) scene() Scene {
	scene := Scene{Members: d.Members, Cut: d.cutRegions()}
	for i, region := range d.Network.Regions {
		scene.Regions = append(scene.Regions, SceneRegion{region.Name, d.Desks[i], region.Operator, region.Registrars[0], region.Treasurer})
	}
	return scene
}

func inOneRegion(act func(context.Context, *localnet.Region) (string, error)) control {
	return func(ctx context.Context, regions []*localnet.Region) (string, error) {
		if len(regions) != 1 {
			return "", errors.New("name one region")
		}
		return act(ctx, regions[0])
	}
}

func (d *Demo) serve(act control) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var regions []*localnet.Region
		for _, name := range r.URL.Query()["region"] {
			if d.Network.Region(name) == nil {
				http.Error(w, fmt.Sprintf("the demo has no region %q", name), http.StatusNotFound)
				return
			}
			regions = append(regions, d.Network.Region(name))
		}
		ctx, cancel := context.WithTimeout(r.Context(), 5*time.Minute)
		defer cancel()
		said, err := act(ctx, regions)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		writeJSON(w, Reply{said, d.cutRegions()})
	}
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(value)
}

// Control works a control of the demo that is running in dir.
func Control(ctx context.Context, dir, control string, regions ...string) (reply Reply, err error) {
	desk, err := durable.ReadFile(filepath.Join(dir, deskFile))
	if err != nil {
		return reply, fmt.Errorf("no demo is running in %s", dir)
	}
	target := fmt.Sprintf("%s/demo/%s?%s", desk, control, url.Values{"region": regions}.Encode())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, nil)
	if err != nil {
		return reply, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reply, fmt.Errorf("the demo in %s does not answer: %w", dir, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(response.Body)
		return reply, errors.New(strings.TrimSpace(string(why)))
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}
