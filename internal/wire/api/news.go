package api

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"requorum/internal/wire/beat"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// followNews streams a line for each News: its readiness, and then leadsWord, heirWord, retriesWord and the addresses, with spaces between them.
// A gateway takes a word that it does not know for an address, which no member has.
var followNews = rpc.New[ReadyRequest, rpc.None]("member/readiness", pki.Platform).Version(2)

const leadsWord, heirWord, retriesWord = "leads ", "heir ", "retries "

// News is what a member tells a gateway: at once when it changes, and otherwise every ReadinessEvery.
type News struct {
	Readiness Readiness
	Leads     bool
	// Heir is set if its cluster's will prefers it to another survivor.
	Heir bool
	// Retries is set if it lets a gateway end its clients' TLS.
	Retries bool
	// Down has the peer addresses of the members that it takes for dead now. Most operators have stopped
	// hearing their rack or zone, and it has missed them too.
	Down []string
}

func (n News) line() string {
	line := string(rune(n.Readiness))
	if n.Leads {
		line += leadsWord
	}
	if n.Heir {
		line += heirWord
	}
	if n.Retries {
		line += retriesWord
	}
	return line + strings.Join(n.Down, " ") + "\n"
}

// HandleNews serves Ready and FollowNews. Unless the member is ready, await holds its answer for up to the request's
// Wait, in case that changes. rest gives the other news, and changed is closed when any may have changed.
func HandleNews(mux *http.ServeMux, await func(context.Context, ReadyRequest) (Readiness, error), rest func() News, changed func() <-chan struct{}) {
	Ready.Handle(mux, func(ctx context.Context, req ReadyRequest) (bool, error) {
		readiness, err := await(ctx, req)
		return readiness == IsReady, err
	})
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
			news := rest()
			news.Readiness = readiness
			if line := news.line(); line != said || !time.Now().Before(due) {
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

// FollowNews gives hear each News of the member at a control address, until the stream fails.
func FollowNews(ctx context.Context, c *http.Client, addr string, req ReadyRequest, hear func(News)) error {
	stream, err := followNews.Open(ctx, c, addr, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	lines := bufio.NewScanner(stream)
	lines.Buffer(make([]byte, 64), bufio.MaxScanTokenSize) // a gateway follows thousands
	for lines.Scan() {
		if line := lines.Text(); line != "" {
			down, leads := strings.CutPrefix(line[1:], leadsWord)
			down, heir := strings.CutPrefix(down, heirWord)
			down, retries := strings.CutPrefix(down, retriesWord)
			hear(News{Readiness: Readiness(line[0]), Leads: leads, Heir: heir, Retries: retries, Down: strings.Fields(down)})
		}
	}
	return lines.Err()
}
