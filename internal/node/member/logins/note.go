package logins

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/pace"
)

// If all members restart together, only their volumes can say which tokens were in use. A note has uses that did
// happen, so one that is old or lost revives no token.

// Format 2 listed tokens with no times, and reads as empty.
const loginsFile, loginsVersion = "logins.json", 3

// Note has its times in Unix seconds.
type Note struct {
	Began int64 `json:"began"`
	// Used has the last use of each token, unless its own date says as much.
	Used map[string]int64 `json:"used"`
}

func (l *uses) noted() Note {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := Note{l.began.Unix(), map[string]int64{}}
	for serial, u := range l.used {
		if u.last.Unix() > madeAt(serial).Unix() {
			n.Used[serial] = u.last.Unix()
		}
	}
	return n
}

// bequest leaves out a use that is still to come, since the clock has then been put back by an unknown time.
func (n Note) bequest(now time.Time) Bequest {
	b := Bequest{Used: map[string]time.Duration{}}
	if n.Began != 0 {
		b.Covers = now.Sub(time.Unix(n.Began, 0))
	}
	for serial, last := range n.Used {
		if age := now.Sub(time.Unix(last, 0)); age >= 0 {
			b.Used[serial] = age
		}
	}
	return b
}

func noteEnvelope(cluster fleet.ClusterUID) durable.Envelope {
	return durable.Envelope{Version: loginsVersion, Owner: string(cluster) + "/" + loginsFile}
}

// writeLogins makes a new note, if there is any news.
func (l *Logins) writeLogins() {
	u := &l.uses
	u.writing.Lock()
	defer u.writing.Unlock()
	next := u.noted()
	if !l.etcd.AuthStore().IsAuthEnabled() || next.Began == u.written.Began && maps.Equal(next.Used, u.written.Used) {
		return
	}
	text, err := noteEnvelope(l.others.Self().UID).Wrap(next)
	if err == nil {
		err = durable.WriteFile(filepath.Join(l.volume, loginsFile), text, 0o600)
	}
	if err != nil {
		slog.Warn("can't note which login tokens are in use", "error", err)
		return
	}
	u.written = next
}

// restsPerNote bounds the share of its time that a member with many tokens spends on notes.
const restsPerNote = 20

// writeNews notes at once a token's first use for a while, since all members may be killed together.
func (l *Logins) writeNews(ctx context.Context) {
	for {
		select {
		case <-l.uses.news:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		l.writeLogins()
		pace.Sleep(ctx, min(restsPerNote*time.Since(began), shareEvery()))
	}
}

// ReadNote returns the note on a volume.
func ReadNote(volume string, cluster fleet.ClusterUID) (noted Note, _ error) {
	text, err := os.ReadFile(filepath.Join(volume, loginsFile))
	if err != nil {
		return noted, err
	}
	err = noteEnvelope(cluster).Open(text, &noted)
	return noted, err
}

// readLogins takes up the note that an earlier process left.
func (l *Logins) readLogins() {
	noted, err := ReadNote(l.volume, l.others.Self().UID)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("can't read which login tokens were in use", "error", err)
	}
	now := time.Now()
	l.uses.began, l.uses.news = now, make(chan struct{}, 1)
	l.uses.inherit(noted.bequest(now), now)
}
