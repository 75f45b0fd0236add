package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// maxHeld has room for the hashes of 16 TiB of volumes.
const maxHeld = 4 << 20

func (s *operatorAPI) addBackupRoutes() {
	s.addFollowerRoutes()
	s.handle(route{pattern: "GET /v1/backup", name: "backup", summary: "Stream the region's state at one instant",
		access: operator, limiter: s.streams, streams: true, gives: binaryType}, s.backUp)
	s.handle(route{pattern: "POST /v1/backup", name: "backupIncrement", summary: "Stream that, without the files whose hashes are sent",
		access: operator, limiter: s.streams, streams: true, takes: binaryType, gives: binaryType}, s.backUpIncrement)
	s.handle(route{pattern: "POST /v1/node/volumes/{number}", name: "giveVolume", summary: "Give this node a closed volume of its history",
		access: operator, limiter: s.streams, streams: true, local: true, takes: binaryType, gives: done{}}, s.takeVolume,
		&huma.Param{Name: "number", In: "path", Required: true, Schema: &huma.Schema{Type: huma.TypeInteger}})
}

func (s *operatorAPI) backUp(ctx context.Context, w http.ResponseWriter, _ *http.Request) error {
	s.log.Info("an operator is taking a backup", "key", bearer(ctx))
	return s.stream(ctx, w, func(out io.Writer) error { return s.node.Backup(ctx, out) })
}

func (s *operatorAPI) backUpIncrement(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	body, err := s.readBody(w, r, maxHeld)
	if err != nil {
		return err
	}
	const hashBytes = len(volume.Hash{})
	if len(body)%hashBytes != 0 {
		return refuse(client.CodeMalformed, "the body must be hashes of %d bytes each", hashBytes)
	}
	held := store.Held{}
	for hash := range slices.Chunk(body, hashBytes) {
		held[volume.Hash(hash)] = true
	}
	s.log.Info("an operator is taking a backup", "key", bearer(ctx), "files_held", len(held))
	return s.stream(ctx, w, func(out io.Writer) error { return s.node.BackupIncrement(ctx, out, held) })
}

func (s *operatorAPI) takeVolume(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	number, err := strconv.ParseUint(r.PathValue("number"), 10, 64)
	if err != nil || number == 0 || number > s.node.ClosedVolumes() {
		return refuse(client.CodeNotFound, "this node knows of no such closed volume")
	}
	err = s.node.ReceiveVolume(number, streamReader{r.Body, w})
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpd.Stall))
	switch {
	case errors.Is(err, node.ErrNoRoom):
		return refuse(client.CodeDiskFull, "volume %d was not taken: %v", number, err)
	case errors.Is(err, chunked.ErrDamaged):
		return refuse(client.CodeCannot, "that is not volume %d of this node's history, or not all of it", number)
	case err != nil:
		return refuse(client.CodeCannot, "volume %d was not taken: %v", number, err)
	}
	s.log.Info("an operator gave this node a volume", "volume", number, "key", bearer(ctx))
	return writeJSON(w, done{})
}
