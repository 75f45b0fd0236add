package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"regexp"
	"slices"

	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A BaseJob fetches a new base. It may run on another goroutine, while its Follower goes on with the log.
type BaseJob struct {
	dir   Dir
	asked Request
	// rotten files are fetched again, though the directory has them.
	rotten []volume.Hash

	number  int
	sums    *checksums
	verdict verdict
	err     error
}

var errNoBase = errors.New("the node sent no base")

// Run does the job, which must then be given to FinishBase.
func (j *BaseJob) Run(from Node) {
	j.number, _, j.err = j.dir.add(j.asked.KeyID, func(held store.Held, last *Summary) (_ Summary, err error) {
		if j.sums, err = j.dir.readChecksums(); err == nil {
			err = j.sums.scrub(j.dir, held)
		}
		if err != nil {
			return Summary{}, err
		}
		for _, hash := range j.rotten {
			delete(held, hash)
		}
		j.asked.Held = slices.SortedFunc(maps.Keys(held), func(a, b volume.Hash) int { return bytes.Compare(a[:], b[:]) })
		j.asked.Last = last
		answer, err := from.Base(j.asked)
		if err != nil {
			return Summary{}, err
		}
		defer answer.Close()
		if err := j.receive(answer); err != nil {
			_ = j.dir.put(j.dir.path(checksumsName), note(j.sums)) // The files that did come need not come again.
			return Summary{}, err
		}
		if j.verdict.Outcome != caughtUp || j.verdict.Base == nil {
			return Summary{}, errNoBase
		}
		j.verdict.Base.Checksum = new(j.sums.Files[partialState])
		return *j.verdict.Base, j.dir.put(j.dir.path(checksumsName), note(j.sums))
	})
}

// fileName admits only what belongs in a backup, so that no node can write elsewhere on the follower's machine.
var fileName = regexp.MustCompile(`^(` + idsDir + `/|` + volumesDir + `/[0-9]+-)[0-9a-f]{64}\.age$`)

// receive keeps the files of an answer, as far as its verdict.
func (j *BaseJob) receive(answer io.Reader) error {
	for {
		kind, content, err := j.nextFrame(answer)
		name := string(content)
		switch {
		case err != nil:
		case kind != beginFrame || name != partialState && !fileName.MatchString(name):
			err = errBadFrame
		default:
			sum := crc32.New(castagnoli)
			if err = j.dir.receive(name, func(file io.Writer) error { return j.copyFile(io.MultiWriter(sum, file), answer) }); err == nil {
				j.sums.Files[name] = sum.Sum32()
			}
		}
		if err == errAnswered {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (j *BaseJob) copyFile(to io.Writer, answer io.Reader) error {
	for {
		kind, content, err := j.nextFrame(answer)
		if err != nil || kind == endFrame {
			return err
		}
		if kind != dataFrame {
			return errBadFrame
		}
		if _, err := to.Write(content); err != nil {
			return err
		}
	}
}

var errAnswered = errors.New("the node ended its answer")

// nextFrame returns errAnswered at the verdict, which may come in the middle of a file.
func (j *BaseJob) nextFrame(answer io.Reader) (kind byte, content []byte, err error) {
	kind, content, err = readFrame(answer)
	if err == nil && kind == verdictFrame {
		if err = json.Unmarshal(content, &j.verdict); err == nil {
			err = errAnswered
		}
	}
	return kind, content, err
}
