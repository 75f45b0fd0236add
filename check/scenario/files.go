package scenario

import (
	"bytes"
	"encoding/json"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// sticks has commands save files on a stick, which is pulled as each one ends.
func sticks(t *trial) {
	t.trade(40)
	r := t.Regions()[0]
	t.cutLinks(r) // so that there is cargo for the stick
	stick, pull, release := t.NewStick()
	defer release()
	for _, args := range [][]string{
		{"key", "new", "--no-passphrase", "heir", "--dir", stick},
		{"backup", "key", stick + "/backup.key"},
		{"backup", "make", stick + "/backup", "--region", r.Name},
		{"backup", "make", stick + "/backup", "--region", r.Name},
		{"courier", "load", stick, "--region", r.Name},
		{"issue", r.Name, "1", "--number", "2", "-o", stick + "/issue"},
		{"sign", "--yes", "--as", "trustee-1", stick + "/issue"},
	} {
		t.Do(args...)
		saved := filesIn(os.DirFS(stick))
		pull()
		kept := filesIn(os.DirFS(stick))
		for path, content := range saved {
			t.Record.Expect(promise.Sticks, bytes.Equal(kept[path], content), "after %v and a pull, %s has %d bytes that are not its %d", args[:2], path, len(kept[path]), len(content))
		}
	}
}

// passphrases has a thief take a new key's file, and try to pay with it. Its owner then does, and so does a key of the release of level 1.
func passphrases(t *trial) {
	v := t.crowd.Visit(t.Regions()[0])
	members, desk := v.Open(2, float), t.EmptyDesk()
	owner, payee := members[0], members[1]
	rig.Copy(t.Office().Path("charter"), desk.Path(""))
	right, wrong := t.NewFile("right"), t.NewFile("wrong")
	rig.Must(os.WriteFile(right, []byte("gannet over the harbour"), 0o600))
	rig.Must(os.WriteFile(wrong, []byte("gannet over the harbor"), 0o600))
	succeed(desk, "key", "new", "new", "--passphrase-file", right)
	succeed(desk.Running(rig.Level1), "key", "new", "old")
	for _, name := range []string{"new", "old"} {
		var key charter.Key
		text, err := os.ReadFile(desk.Path("keys/" + name + ".pub"))
		rig.Must(err)
		rig.Must(key.UnmarshalText(bytes.TrimSpace(text)))
		v.Must(v.Sign(owner, order.AddKey{Key: key}))
	}
	stolen := contents(desk.Path("keys/new.key"))
	pays := func(want bool, flags ...string) {
		before := t.summaryOf(v.Region, payee).Balance
		command := runToAnAnswer(desk, append([]string{"pay", t.written(payee), "1", "--account", t.written(owner)}, flags...)...)
		paid := t.summaryOf(v.Region, payee).Balance > before
		t.Record.Expect(promise.Passphrases, paid == want && (command.Exit == record.ExitDone) == want, "paid: %v, by %v", paid, command)
	}
	pays(false, "--as", "new")
	pays(false, "--as", "new", "--passphrase-file", wrong)
	pays(true, "--as", "new", "--passphrase-file", right)
	pays(true, "--as", "old")

	succeed(desk, "key", "passphrase", "new", "--passphrase-file", right, "--no-passphrase")
	var opened struct{ Secret string }
	rig.Must(json.Unmarshal(contents(desk.Path("keys/new.key")), &opened))
	t.Record.Expect(promise.Passphrases, !bytes.Contains(stolen, []byte(opened.Secret)), "a locked key's file has its secret")
}
