package member

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"requorum/internal/durable"
)

// If all members restart together, nobody knows which tokens were in use. So each keeps a note of those that have ended.
// It says nothing of any other token, so one that is old or lost ends none early.

const endedFile, endedVersion = "logins.json", 2

// endedLogins are all tokens that were made before a time, but for some.
type endedLogins struct {
	// Before is in Unix seconds, and is tokenIdle before the note was made. Members' clocks differ by far less.
	Before int64           `json:"before"`
	But    map[string]bool `json:"but"`
}

// madeAt is false for a serial of an earlier release.
func madeAt(serial string) (unix int64, dated bool) {
	parts := strings.Split(serial, "-")
	if len(parts) != 3 {
		return 0, false
	}
	unix, err := strconv.ParseInt(parts[1], 10, 64)
	return unix, err == nil
}

func (e endedLogins) has(serial string) bool {
	made, dated := madeAt(serial)
	return dated && made < e.Before && !e.But[serial]
}

// nextEnded returns the note that is due, if one is. refused, if set, is a token that has ended by every member's word.
func (l *logins) nextEnded(refused string, now time.Time) (next endedLogins, due bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.began) < tokenIdle {
		return next, false
	}
	next = endedLogins{now.Add(-tokenIdle).Unix(), map[string]bool{}}
	for serial, u := range l.used {
		if now.Sub(u.last) < tokenIdle || !u.stale(now) && serial != refused && !l.ended.has(serial) {
			next.But[serial] = true
		}
	}
	if refused != "" {
		return next, next.has(refused) && !l.ended.has(refused)
	}
	return next, len(next.But) > 0 || len(l.ended.But) > 0 || l.ended.Before < l.began.Unix()
}

func (m *member) endedEnvelope() durable.Envelope {
	return durable.Envelope{Version: endedVersion, Owner: string(m.Identity.UID) + "/" + endedFile}
}

// noteEnded makes no note behind a shut gate, where the member may be missing the others' news.
func (m *member) noteEnded(refused string) {
	l := &m.logins
	l.noting.Lock()
	defer l.noting.Unlock()
	if m.gate.Shut() != nil || !m.node.AuthStore().IsAuthEnabled() {
		return
	}
	next, due := l.nextEnded(refused, time.Now())
	if !due {
		return
	}
	text, err := m.endedEnvelope().Wrap(next)
	if err == nil {
		err = durable.WriteFile(filepath.Join(m.Volume, endedFile), text, 0o600)
	}
	if err != nil {
		slog.Warn("can't note which login tokens have ended", "error", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = next
}

// readEnded must be called before the member serves.
func (m *member) readEnded() {
	text, err := os.ReadFile(filepath.Join(m.Volume, endedFile))
	if err == nil {
		err = m.endedEnvelope().Open(text, &m.logins.ended)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("can't read which login tokens have ended", "error", err)
	}
}
