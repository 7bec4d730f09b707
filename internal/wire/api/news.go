package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"requorum/internal/wire/beat"
	"requorum/internal/wire/rpc"
)

// followNews streams a line for each News: its readiness, and then leadsWord and the addresses, with spaces between them.
var followNews = FollowReadiness.Version(2)

const leadsWord = "leads "

// News is what a member tells a gateway: at once when it changes, and otherwise every ReadinessEvery.
type News struct {
	Readiness Readiness
	Leads     bool
	// Down has the peer addresses of the members that it takes for dead now. Most operators have stopped
	// hearing their rack or zone, and it has missed them too.
	Down []string
}

func (n News) line() string {
	line := string(rune(n.Readiness))
	if n.Leads {
		line += leadsWord
	}
	return line + strings.Join(n.Down, " ") + "\n"
}

// HandleNews serves FollowNews. await is as for HandleReadiness, and changed is closed when any of the three may have changed.
func HandleNews(mux *http.ServeMux, await func(context.Context, ReadyRequest) (Readiness, error), leads func() bool, down func() []string, changed func() <-chan struct{}) {
	followNews.HandleStream(mux, func(ctx context.Context, req ReadyRequest, w http.ResponseWriter) error {
		var said string
		var due time.Time
		for ctx.Err() == nil {
			next := changed()
			readiness, err := await(ctx, ReadyRequest{Cluster: req.Cluster})
			if err != nil && said == "" {
				return err
			} else if err != nil {
				break
			}
			if line := (News{readiness, leads(), down()}).line(); line != said || !time.Now().Before(due) {
				if _, err = io.WriteString(w, line); err != nil || http.NewResponseController(w).Flush() != nil {
					break
				}
				said, due = line, time.Now().Add(beat.Until(ReadinessEvery))
			}
			wait := time.Until(due)
			if readiness == IsWaiting || readiness == IsFrozen {
				wait = min(wait, closelyEvery)
			}
			select {
			case <-next:
			case <-time.After(wait):
			case <-ctx.Done():
			}
		}
		panic(http.ErrAbortHandler)
	})
}

// FollowNews gives hear each News of the member at a control address, until the stream fails. One of release 9e8158b names nobody as down.
func FollowNews(ctx context.Context, c *http.Client, addr string, req ReadyRequest, hear func(News)) error {
	split := bufio.ScanLines
	stream, err := followNews.Open(ctx, c, addr, req)
	if errors.Is(err, rpc.ErrNoSuchCall) {
		split = bufio.ScanBytes
		stream, err = FollowReadiness.Open(ctx, c, addr, req)
	}
	if err != nil {
		return err
	}
	defer stream.Close()
	lines := bufio.NewScanner(stream)
	lines.Buffer(make([]byte, 64), bufio.MaxScanTokenSize) // a gateway follows thousands
	lines.Split(split)
	for lines.Scan() {
		if line := lines.Text(); line != "" {
			down, leads := strings.CutPrefix(line[1:], leadsWord)
			hear(News{Readiness(line[0]), leads, strings.Fields(down)})
		}
	}
	return lines.Err()
}
