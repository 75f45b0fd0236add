package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// A core runs a Scheduler's jobs one at a time, on a fake clock.
type core struct {
	*Scheduler
	now time.Duration
}

// run does one job, and returns it with those that were shed before it.
func (c *core) run(lasting time.Duration) (job *Job, shed []*Job) {
	for {
		job, wasShed := c.Next(c.now)
		if wasShed {
			shed = append(shed, job)
			continue
		}
		c.now += lasting
		if job != nil {
			c.Done(job, c.now)
		}
		return job, shed
	}
}

func TestEachClassGetsTwiceTheTimeOfTheNext(t *testing.T) {
	c := core{Scheduler: New(1)}
	for class := range Classes {
		c.Add(&Job{Class: class}, 0)
		c.Add(&Job{Class: class}, 0)
	}
	for range 127 * 100 {
		job, _ := c.run(time.Millisecond)
		c.Add(&Job{Class: job.Class}, c.now)
	}
	for class := range Classes {
		if done, want := int(c.Totals(class).Done), 6400>>class; done < want-2 || done > want+2 {
			t.Errorf("%s had %d turns, and not %d", class, done, want)
		}
	}
}

func TestAPaymentWaitsForNoBacklogOfOtherWork(t *testing.T) {
	c := core{Scheduler: New(1)}
	for i := range 10000 {
		c.Add(&Job{Class: Handshake + Class(i%5), Sender: Sender{Group: i}}, 0)
	}
	for range 500 { // It learns what each class's turns take.
		c.run(time.Millisecond)
	}
	for range 1000 {
		payment := &Job{Class: Payment}
		c.Add(payment, c.now)
		if job, _ := c.run(cheap); job != payment {
			t.Fatalf("a job of class %s went first", job.Class)
		}
		c.run(time.Millisecond)
		c.run(time.Millisecond)
	}
}

func TestLengthyJobsLeaveACoreForShortOnes(t *testing.T) {
	s := ForCores(2)
	for _, class := range []Class{Read, Import, Batch} {
		s.Add(&Job{Class: class}, 0)
	}
	s.Next(0)
	if job, _ := s.Next(0); job != nil {
		t.Fatalf("a job of class %s took the second core", job.Class)
	}
	s.Add(&Job{Class: Handshake}, 0)
	if job, _ := s.Next(0); job == nil {
		t.Error("the second core stayed idle")
	}
}

func TestAReadPassesABatchButReadsNeverHaveBothCores(t *testing.T) {
	s := ForCores(2)
	batch, first, second := &Job{Class: Batch, MayBorrow: true}, &Job{Class: Read}, &Job{Class: Read}
	for _, job := range []*Job{batch, first} {
		s.Add(job, 0)
		if next, _ := s.Next(0); next != job {
			t.Fatalf("a job of class %s waited beside an idle core", job.Class)
		}
	}
	s.Add(second, 0)
	s.Done(batch, 0)
	if job, _ := s.Next(0); job != nil {
		t.Error("two reads have a turn")
	}
	s.Done(first, 0)
	if job, _ := s.Next(0); job != second {
		t.Error("the second read has none")
	}
}

func TestABorrowedCoreIsAnIdleOneAndKeepsNoPaymentWaiting(t *testing.T) {
	s := ForCores(2)
	begins := func(job *Job) bool {
		s.Add(job, 0)
		next, _ := s.Next(0)
		return next == job
	}
	batch := func() *Job { return &Job{Class: Batch, MayBorrow: true} }
	borrower, payment, late := batch(), &Job{Class: Payment}, batch()
	switch {
	case !begins(&Job{Class: Read}) || !begins(borrower):
		t.Fatal("the second core stayed idle")
	case begins(late):
		t.Fatal("one core was lent twice")
	case !begins(payment):
		t.Fatal("a payment waited behind two lengthy jobs")
	}
	s.Done(borrower, 0)
	if job, _ := s.Next(0); job != nil {
		t.Error("the payment's core was lent")
	}
	s.Done(payment, 0)
	if job, _ := s.Next(0); job != late {
		t.Error("the core was not lent again")
	}
}

func TestABurstWaitsButOverloadIsShedQuickly(t *testing.T) {
	const patience = 2 * time.Second
	c := core{Scheduler: New(1)}
	phones := 0
	arrive := func(count int) {
		for range count {
			phones++
			c.Add(&Job{Class: Handshake, Sender: Sender{Group: phones}, Patience: patience}, c.now)
		}
	}
	arrive(900)
	for range 1000 {
		if _, shed := c.run(time.Millisecond); len(shed) > 0 {
			t.Fatal("a burst that takes under a second was shed")
		}
	}
	for i := range 5000 {
		arrive(3)
		job, _ := c.run(time.Millisecond)
		if waited := job.began - job.arrived; i > 1100 && waited > patience/overloadFraction {
			t.Fatalf("under overload, a job that was done had waited %v", waited)
		}
	}
}

func TestEveryJobLeavesOnceAndNothingIsLeftBehind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const room = 4
		s, now := New(room), time.Duration(0)
		var waiting, running []*Job
		take := func(from *[]*Job, job *Job) {
			for i := range *from {
				if (*from)[i] == job {
					*from = append((*from)[:i], (*from)[i+1:]...)
					return
				}
			}
			t.Fatal("a job left twice")
		}
		next := func(*rapid.T) {
			job, shed := s.Next(now)
			if job == nil && len(waiting) > 0 && len(running) == 0 {
				t.Fatal("jobs wait while nothing runs")
			}
			if job != nil {
				take(&waiting, job)
			}
			if job != nil && !shed {
				running = append(running, job)
			}
		}
		finish := func(job *Job) {
			take(&running, job)
			s.Done(job, now)
		}
		small := rapid.IntRange(0, 3)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				job := &Job{
					Class: Class(2 * small.Draw(t, "class")), Sender: Sender{small.Draw(t, "group"), small.Draw(t, "member")},
					Size: small.Draw(t, "size"), Patience: time.Duration(small.Draw(t, "patience")) * time.Second,
				}
				waiting = append(waiting, job)
				s.Add(job, now)
			},
			"next": next,
			"wait": func(t *rapid.T) { now += time.Duration(rapid.IntRange(0, 1e9).Draw(t, "for")) },
			"finish": func(t *rapid.T) {
				if len(running) > 0 {
					finish(rapid.SampledFrom(running).Draw(t, "job"))
				}
			},
			"withdraw": func(t *rapid.T) {
				if len(waiting) > 0 {
					job := rapid.SampledFrom(waiting).Draw(t, "job")
					take(&waiting, job)
					s.Withdraw(job)
				}
			},
			"": func(t *rapid.T) {
				if s.free < 0 {
					t.Fatal("more runs than there is room for")
				}
			},
		})
		for len(waiting)+len(running) > 0 {
			for len(running) > 0 {
				finish(running[0])
			}
			next(t)
		}
		for class := range Classes {
			if c := &s.classes[class]; len(c.children)+len(c.line) > 0 || s.free != room {
				t.Fatalf("%d flows are left, and %d is free", len(c.children), s.free)
			}
		}
	})
}

// Two cores, turns of equal length, and three hosts that ask for three times what the node can do.
func TestAFreshNodeIsAsFairToAPayerAsOneThatHasTimedManyTurns(t *testing.T) {
	const hosts, turn = 3, 10 * time.Millisecond
	const mostOvertakings = 2 * 2 * (hosts + 1) // twice what the shares of the class and the payer allow
	worst := 0
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, now := ForCores(2), time.Duration(0)
		var running []*Job
		waiting, overtaken := 0, 0
		pay := func(count int) {
			for range count {
				s.Add(&Job{Class: Payment, Owner: "member"}, now)
				waiting++
			}
		}
		step := func() {
			for job, _ := s.Next(now); job != nil; job, _ = s.Next(now) {
				running = append(running, job)
				if job.Owner != nil {
					waiting--
					overtaken = 0
				} else if waiting > 0 {
					overtaken++
				}
				worst = max(worst, overtaken)
			}
		}
		besiege := func() {
			for _, class := range []Class{Payment, Sale, Handshake, Handshake, Read, Batch} {
				s.Add(&Job{Class: class, Sender: Sender{Group: random.IntN(hosts), Member: random.IntN(100)}}, now)
			}
		}
		quietRounds := random.IntN(4)
		for round := range 40 {
			if round < quietRounds {
				pay(1)
			} else if round == quietRounds {
				pay(6)
			}
			step()
			if round >= quietRounds {
				besiege()
			}
			now += turn
			ended := running
			running = nil
			for _, job := range ended {
				s.Done(job, now)
				step()
			}
		}
	}
	if worst > mostOvertakings {
		t.Errorf("strangers had %d turns while a payment waited", worst)
	}
}

func TestJobsThatGoAheadWaitForNoCrowdAndStarveNobody(t *testing.T) {
	c := core{Scheduler: New(1)}
	for i := range 1000 {
		c.Add(&Job{Class: Read, Sender: Sender{Group: i}}, 0)
	}
	for range 20 {
		officers := &Job{Class: Read, Sender: Sender{Group: "officer"}, Ahead: true}
		c.Add(officers, c.now)
		if job, _ := c.run(time.Millisecond); job != officers {
			t.Fatalf("the job of %v went first", job.Sender.Group)
		}
		c.run(time.Millisecond)
	}
	crowds := 0
	for key := range 200 { // Stolen keys, each with one job at a time.
		c.Add(&Job{Class: Read, Sender: Sender{Group: -1 - key}, Ahead: true}, c.now)
		if job, _ := c.run(time.Millisecond); !job.Ahead {
			crowds++
		}
	}
	if crowds < 100-mostOvertakes {
		t.Errorf("the crowd had %d turns of 200", crowds)
	}
}
