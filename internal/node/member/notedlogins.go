package member

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"requorum/internal/durable"
	"requorum/internal/node/pace"
)

// If all members restart together, only their volumes can say which tokens were in use. A note has uses that did
// happen, so one that is old or lost revives no token.

// Format 2 listed tokens with no times, and reads as empty.
const loginsFile, loginsVersion = "logins.json", 3

// notedLogins has its times in Unix seconds.
type notedLogins struct {
	Began int64 `json:"began"`
	// Used has the last use of each token, unless its own date says as much.
	Used map[string]int64 `json:"used"`
}

func (l *logins) noted() notedLogins {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := notedLogins{l.began.Unix(), map[string]int64{}}
	for serial, u := range l.used {
		if u.last.Unix() > madeAt(serial).Unix() {
			n.Used[serial] = u.last.Unix()
		}
	}
	return n
}

// bequest leaves out a use that is still to come, since the clock has then been put back by an unknown time.
func (n notedLogins) bequest(now time.Time) bequest {
	b := bequest{Used: map[string]time.Duration{}}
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

func (m *member) loginsEnvelope() durable.Envelope {
	return durable.Envelope{Version: loginsVersion, Owner: string(m.Identity.UID) + "/" + loginsFile}
}

// writeLogins makes a new note, if there is any news.
func (m *member) writeLogins() {
	l := &m.logins
	l.writing.Lock()
	defer l.writing.Unlock()
	next := l.noted()
	if !m.node.AuthStore().IsAuthEnabled() || next.Began == l.written.Began && maps.Equal(next.Used, l.written.Used) {
		return
	}
	text, err := m.loginsEnvelope().Wrap(next)
	if err == nil {
		err = durable.WriteFile(filepath.Join(m.Volume, loginsFile), text, 0o600)
	}
	if err != nil {
		slog.Warn("can't note which login tokens are in use", "error", err)
		return
	}
	l.written = next
}

// restsPerNote bounds the share of its time that a member with many tokens spends on notes.
const restsPerNote = 20

// writeNews notes at once a token's first use for a while, since all members may be killed together.
func (m *member) writeNews(ctx context.Context) {
	for {
		select {
		case <-m.logins.news:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		m.writeLogins()
		pace.Sleep(ctx, min(restsPerNote*time.Since(began), shareEvery()))
	}
}

// readLogins must be called before the member serves.
func (m *member) readLogins() {
	var noted notedLogins
	text, err := os.ReadFile(filepath.Join(m.Volume, loginsFile))
	if err == nil {
		err = m.loginsEnvelope().Open(text, &noted)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("can't read which login tokens were in use", "error", err)
	}
	now := time.Now()
	m.logins.began, m.logins.news = now, make(chan struct{}, 1)
	m.logins.inherit(noted.bequest(now), now)
}
