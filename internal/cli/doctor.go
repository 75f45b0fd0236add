package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/doctor"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/server"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/internal/sys/device"
	"kestrelsound.coop/islandline/internal/version"
)

type doctorCommand struct {
	Home   string `env:"ISLANDLINE_HOME" placeholder:"DIR" help:"A node's home. With none, it checks how this machine reaches your region."`
	DNS    string `name:"dns" placeholder:"ADDRESS" help:"The DNS server that members' phones use, if this machine uses another."`
	Bundle string `placeholder:"FILE" help:"Also write a zip file for support. It holds no secret and no ledger."`
	Log    string `placeholder:"FILE" help:"Add the end of this log to the bundle. - is the standard input, as from journalctl."`
}

func (doctorCommand) Help() string {
	return "It changes nothing, and may run beside a node. It exits 1 if it finds a fault, and 0 if it finds only warnings."
}

// An examination is what the doctor has learned so far.
type examination struct {
	found   []doctor.Finding
	bundle  doctor.Bundle
	secrets []string // the paths of files
}

func (e *examination) add(found ...doctor.Finding) { e.found = append(e.found, found...) }

func (e *examination) keep(name string, value any) {
	e.bundle[name], _ = json.MarshalIndent(value, "", "  ") // Settings and statuses can be marshalled.
}

func (c doctorCommand) Run(s *session) error {
	if c.Log != "" && c.Bundle == "" {
		return failure.Usagef("--log is for --bundle")
	}
	e := &examination{bundle: doctor.Bundle{}, secrets: s.keys.KeyFiles()}
	examine := c.examineOffice
	if c.Home != "" {
		examine = c.examineNode
	}
	if err := examine(s, e); err != nil {
		return err
	}
	words := describeFindings(e.found)
	if c.Bundle != "" {
		if err := c.writeBundle(e, words); err != nil {
			return err
		}
		words += fmt.Sprintf("%s holds %s. It has no secret, and members' addresses are taken out.", c.Bundle, strings.Join(slices.Sorted(maps.Keys(e.bundle)), ", "))
	}
	if err := s.report(fields{"findings": e.found, "bundle": c.Bundle}, "%s", words); err != nil {
		return err
	}
	if slices.ContainsFunc(e.found, func(f doctor.Finding) bool { return f.Verdict == doctor.Fault }) {
		return failure.Finding
	}
	return nil
}

func (c doctorCommand) examineNode(s *session, e *examination) error {
	h, err := homeFlag{c.Home}.open()
	if err != nil {
		return err
	}
	storage := storageOf(h)
	e.add(slices.Concat(doctor.Disk(storage), doctor.Devices(storage), doctor.Home(h, time.Now()))...)
	e.secrets = append(e.secrets, h.SecretFiles()...)
	e.keep("config.json", h.Config)
	e.bundle["files.txt"] = doctor.Listing(h.Dir, h.DataDir())

	answers, err := s.survey.AskRegionOf(h) // doctor.Home has said why, if the charter is of no use.
	answering := slices.ContainsFunc(answers, func(a survey.NodeAnswer) bool {
		return a.Error == "" && a.Region == h.Config.Region && a.Node == h.Config.Node
	})
	e.add(clockFinding(answers))
	e.add(doctor.OwnPorts(h.Listen(), answering, err == nil && s.survey.AnswersAsSpare(h))...)
	e.add(doctor.Links(courier.CheckBBR()))
	var region *charter.Region
	if err == nil {
		region = s.Charter.RegionNamed(h.Config.Region)
		via := func(address string) string { return cmp.Or(h.Config.Via[address], address) }
		c.examineRegion(s, e, region, answers, h.Config.Node, func(n charter.Node) []string { return []string{via(n.Peer), via(n.Link)} })
	}
	e.add(doctor.Loopback(s.Ctx, h.Listen(), h.Config.Public, region)...)
	return nil
}

// storageOf judges the marks as the node does when it starts.
func storageOf(h *home.Home) doctor.Storage {
	config := node.Config{DataDir: h.DataDir(), WitnessDir: h.MarkDir(), FloorBytes: h.Config.DiskFloorMiB << 20, Small: h.Config.Small}
	server.DropUnsoundWitnesses(&config)
	dir := config.DataDir
	config.DataDir = device.NearestExisting(dir)
	room := config.FreeSpace()
	return doctor.Storage{
		Dir: dir, FreeBytes: room.Free, FloorBytes: room.Floor, InMemory: office.LostAtReboot(dir), Encrypted: device.IsEncrypted(dir),
		MarkDir: config.WitnessDir, MarkErr: config.WitnessErr, MarkEndsAtBoot: config.GenerationFile == home.BootID,
	}
}

func (c doctorCommand) examineOffice(s *session, e *examination) error {
	if err := s.ReadCharter(); err != nil {
		return failure.Of(err).Hinting("name a node's home with --home, or an officer's directory with --dir")
	}
	region, err := s.keys.NearestRegion()
	if err != nil {
		return err
	}
	s.Region = region.Name
	watchers, err := s.keys.Watchers(keyring.Operator, keyring.Treasurer)
	if err != nil {
		return err
	}
	answers := survey.StatusOf(s.Ctx, s.Charter, watchers[0]).Nodes
	e.add(clockFinding(answers))
	c.examineRegion(s, e, region, answers, 0, func(n charter.Node) []string { return []string{n.API} })
	return nil
}

func (c doctorCommand) examineRegion(s *session, e *examination, region *charter.Region, answers []survey.NodeAnswer, own charter.NodeID, ports func(charter.Node) []string) {
	e.add(doctor.Reach(s.Ctx, region, own, ports)...)
	e.add(doctor.Names(s.Ctx, doctor.Resolver(c.DNS), region)...)
	for i := range answers {
		answers[i].Status = doctor.WithoutMembers(answers[i].Status)
	}
	e.keep("status.json", answers)
	e.keep("charter.json", fields{"fingerprint": s.Charter.Fingerprint(), "hash": s.Charter.Hash(), "amendments": s.Charter.Number, "region": region})
}

func clockFinding(answers []survey.NodeAnswer) doctor.Finding {
	var told []time.Time
	for _, answer := range answers {
		if answer.Ready {
			told = append(told, answer.Time.UTC())
		}
	}
	return doctor.Clock(time.Now().UTC(), told)
}

func describeFindings(found []doctor.Finding) string {
	var p describe.Page
	for _, f := range found {
		verdict := string(f.Verdict)
		if f.Verdict == doctor.Fault {
			verdict = strings.ToUpper(verdict)
		}
		p.Line("%s\t%s\t%s", verdict, f.Subject, f.Detail)
		if f.Next != "" {
			p.Line("\t\t%s", f.Next)
		}
	}
	return p.String()
}

func (c doctorCommand) writeBundle(e *examination, report string) (err error) {
	e.bundle["doctor.txt"] = fmt.Appendf(nil, "islandline %s on %s/%s, with %d cores, at %s\n\n%s",
		version.Build(), runtime.GOOS, runtime.GOARCH, runtime.NumCPU(), time.Now().Format(time.RFC3339), report)
	if c.Log != "" {
		if e.bundle["log.txt"], err = endOfLog(c.Log); err != nil {
			return failure.Usagef("--log: %v", err)
		}
	}
	packed, err := e.bundle.Zip(e.secrets)
	if err != nil {
		return failure.Newf("no bundle was written: %v", err)
	}
	return saveNew(c.Bundle, packed)
}

// endOfLog returns as much as is still worth sending by satellite, once it is packed.
func endOfLog(path string) (text []byte, err error) {
	const most = 4 << 20
	log := os.Stdin
	if path != "-" {
		if log, err = os.Open(path); err != nil {
			return nil, err
		}
		defer log.Close()
	}
	for more := make([]byte, most); err == nil; {
		var n int
		n, err = io.ReadFull(log, more)
		text = append(text, more[:n]...)
		text = text[max(0, len(text)-most):]
	}
	if err != io.EOF && err != io.ErrUnexpectedEOF {
		return nil, err
	}
	return sheet.DecodeText([]byte(strings.ToValidUTF8(string(text), "?"))) // It refuses a ledger's file, which has zeros in it.
}
