package mirrored

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

const (
	// A link that fails is dialled again at once, and then after twice as long each time.
	firstPause, longestPause = 10 * time.Millisecond, 500 * time.Millisecond
	// A link is given up when an answer takes answerWait, and a second more for each slowBytes that were
	// sent. A keeper that lost power resets nothing. The member goes on waiting either way.
	answerWait, slowBytes = 5 * time.Second, 4 << 20
	// A new mirror that still lacks more than primeBytes after its backlog is sent them before a member that serves begins to wait for it.
	primeBytes = 4 << 20
)

// link is one noted mirror. The set's lock guards it.
type link struct {
	mirror.Ref
	address string
	stop    context.CancelFunc
	// binds is set once saves wait for it. One that was noted before this start may be in force, and
	// binds at once. A new one binds from its alignment on, so a slow keeper costs nothing until then.
	binds bool
	// primed is set once it has taken a large save that did not bind it. It is then aligned, however much it lacks.
	primed bool
	// synced numbers the last save that the keeper has; zero until it is aligned in this process.
	synced Mark
	// since is when the wait for its next answer began.
	since               time.Time
	ahead, full, sealed bool
	base                fleet.Index
	problem             string
	// lastChance is set near the end of the time that its answer has, and overdue after that.
	lastChance, overdue bool
	// aligning is the size of the entries in the latest save on the way to its alignment, until that is done or the link fails.
	aligning int64
	// held is where its last answered save ended. lost is set while its keeper lacks that.
	held fleet.Position
	lost bool
	// more is what the keeper said, while the volume is being topped up to that. If it can't be, ahead is set.
	more *mirror.Hello
}

// sending is a save that awaits its answer: its number, where it ends, and when it was sent.
type sending struct {
	count Mark
	last  fleet.Position
	at    time.Time
}

func (s *Set) connect(noted fleet.MirrorLink, starting bool) *link {
	ctx, stop := context.WithCancel(context.Background())
	l := &link{Ref: mirror.Ref{ID: noted.ID, Of: s.of}, address: noted.Address, stop: stop, binds: starting, since: time.Now()}
	go func() {
		for pause := time.Duration(0); ; pause = min(max(2*pause, firstPause), longestPause) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(pause):
			}
			began := time.Now()
			if err := s.run(ctx, l, starting); err != nil && ctx.Err() == nil {
				s.fail(l, err)
			}
			if time.Since(began) > longestPause {
				pause = 0
			}
		}
	}()
	return l
}

func (s *Set) fail(l *link, err error) {
	s.mu.Lock()
	lost := fleet.ReasonOf(err) == fleet.Empty
	first := l.problem == "" || lost && !l.lost
	l.problem, l.lost, l.aligning = err.Error(), l.lost || lost, 0
	s.mu.Unlock()
	if first {
		slog.Warn("a mirror does not answer", "mirror", l.ID, "error", err)
		s.config.Changed()
	}
}

// run aligns the mirror over one connection, and then sends it each save. It returns nil if it has only primed it.
func (s *Set) run(ctx context.Context, l *link, starting bool) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	overdue := time.AfterFunc(answerWait, func() { end(errors.New("the keeper is silent")) })
	defer overdue.Stop()
	s.mu.Lock()
	address := l.address
	s.mu.Unlock()
	conn, err := s.config.Dial(ctx, address, l.Ref)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { s.wake(); conn.Close() })
	salt, in := saves.SaltOf(l.ID), bufio.NewReader(conn)
	first, err := salt.ReadAnswer(in)
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		l.sealed = l.sealed || fleet.ReasonOf(err) == fleet.Sealed
		return err
	} else if first.Hello == nil {
		return saves.ErrBadFrame
	}
	if err := s.config.Prove(); err != nil {
		return err
	}
	write := func(save mirror.Save) error {
		frame := salt.Encode(save)
		overdue.Reset(answerWait + time.Duration(len(frame)/slowBytes)*time.Second)
		_, err := conn.Write(frame)
		return err
	}
	talk := &dialogue{write: write, answers: make(chan error, piecesAhead+1), readAnswer: func() error {
		if _, err := salt.ReadAnswer(in); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		l.since = time.Now()
		return nil
	}}
	opened := s.config.Opened()
	if !opened {
		first.Hello.From = max(first.Hello.From, s.enough())
	}
	theirs, err := s.recall(l, *first.Hello, talk.exchange)
	if err == nil {
		theirs, err = s.sendBacklog(l, theirs, opened, talk)
	}
	if err == nil {
		err = talk.await(0)
	}
	if err == nil && theirs.Log.Last != first.Hello.Log.Last { // the volume may have been taken meanwhile
		err = s.config.Prove()
	}
	if err != nil {
		return err
	}
	if s.config.BeforeAligning != nil {
		s.config.BeforeAligning(ctx)
	}
	save, count, binds, err := s.align(ctx, l, theirs, starting, opened)
	if err != nil {
		return err
	}
	if !binds {
		err = talk.exchange(save)
		s.mu.Lock()
		defer s.mu.Unlock()
		l.primed = err == nil
		return err
	}
	// Reading at all times, so that a keeper's restart is mended before the next save needs it.
	sent := make(chan sending, window)
	go func() { end(s.listen(l, salt, in, sent, overdue)) }()
	for ok := true; ok; save, count, ok = s.next(ctx, count) {
		select {
		case sent <- sending{count, save.Last(), time.Now()}:
		case <-ctx.Done():
		}
		if err := write(save); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// align returns the save that makes the mirror equal to the member, a save in flight included, and whether it binds.
func (s *Set) align(ctx context.Context, l *link, theirs mirror.Hello, starting, opened bool) (save mirror.Save, count Mark, binds bool, err error) {
	after, committed := s.committedFor(theirs)
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; starting && l.synced == 0 && !l.ahead && s.state.Outrun(theirs); s.moved.Wait() {
		if ctx.Err() != nil {
			return save, 0, false, context.Cause(ctx)
		} else if l.more == nil {
			l.more = &theirs
			s.moved.Broadcast()
		}
	}
	if l.ahead {
		return save, 0, false, fleet.Refuse(fleet.Behind, "the mirror ends at %v, and the volume at %v", theirs.Log.Last, s.state.Log.Last)
	}
	if starting && l.synced == 0 && s.state.ForgotFloor(theirs, s.config.Floor) {
		return save, 0, false, fleet.Refuse(fleet.Empty, "the mirror ends at %v, and lacks what the member had committed", theirs.Log.Last)
	}
	if l.synced > 0 && s.state.Forgot(theirs, l.held) && !s.unansweredEndsAt(l, theirs.Log.Last) {
		return save, 0, false, fleet.Refuse(fleet.Empty, "the mirror ends at %v, and once held %v", theirs.Log.Last, l.held)
	}
	save = s.trimmed().Align(theirs)
	if save.After.Index != after {
		committed = nil
	}
	rest, err := s.entries(save.After.Index + fleet.Index(len(committed)))
	save.Entries = slices.Concat(committed, rest)
	l.aligning = sizeOf(save)
	if err == nil && !l.binds && (!opened || l.primed || l.aligning <= primeBytes) {
		l.binds, l.since = true, time.Now()
	}
	return save, s.count, l.binds, err
}

// committedFor returns the committed entries that a mirror lacks. They may be on disk, so no save waits while they are read.
func (s *Set) committedFor(theirs mirror.Hello) (after fleet.Index, entries []mirror.Entry) {
	s.mu.Lock()
	after, last := s.trimmed().Align(theirs).After.Index, s.settled()
	s.mu.Unlock()
	if after < last {
		entries, _ = s.config.Log.Entries(after, last, math.MaxInt64) // after a failure they are asked for again
	}
	return after, entries
}

// onItsWay is the size of the entries that a link is busy with.
func (s *Set) onItsWay(l *link) (bytes int64) {
	if l.aligning > 0 || l.synced == 0 || l.problem != "" {
		return l.aligning
	}
	for mark := l.synced + 1; mark <= s.count; mark++ {
		bytes += sizeOf(s.recent[mark%window])
	}
	return bytes
}

func sizeOf(save mirror.Save) (bytes int64) {
	for _, e := range save.Entries {
		bytes += int64(len(e.Data))
	}
	return bytes
}

// unansweredEndsAt reports whether a save whose answer may have been lost ends at an entry.
func (s *Set) unansweredEndsAt(l *link, last fleet.Position) bool {
	for mark := l.synced + 1; mark <= s.count; mark++ {
		if s.recent[mark%window].Last() == last {
			return true
		}
	}
	return false
}

// next waits for the save after the numbered one. The member stays within the window, so none is skipped.
func (s *Set) next(ctx context.Context, sent Mark) (mirror.Save, Mark, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.count == sent && ctx.Err() == nil {
		s.moved.Wait()
	}
	return s.recent[(sent+1)%window], sent + 1, ctx.Err() == nil
}

func (s *Set) listen(l *link, salt saves.Salt, in io.Reader, sent <-chan sending, overdue *time.Timer) error {
	for {
		answer, err := salt.ReadAnswer(in)
		if err != nil {
			return err
		}
		if s.config.Shared != nil {
			s.config.Shared(answer.Share)
		}
		var save sending
		select {
		case save = <-sent:
		default:
			return errors.New("the keeper answered a save that was never sent")
		}
		s.mu.Lock()
		if save.count == s.count {
			overdue.Stop()
		}
		news := l.synced == 0 || l.full != answer.Full || l.problem != "" || l.overdue
		s.endWait(l)
		l.synced, l.base, l.full, l.problem = max(l.synced, save.count), answer.Base, answer.Full, ""
		l.held, l.lost, l.since, l.aligning = save.last, false, time.Now(), 0
		s.timeMirrors()
		s.moved.Broadcast()
		s.mu.Unlock()
		if news {
			s.config.Changed()
		} else if s.config.Answered != nil {
			s.config.Answered(time.Since(save.at))
		}
	}
}
