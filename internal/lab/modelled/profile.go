package modelled

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// profiler saves profiles of the operators that outlive the fault. With no directory it saves none.
type profiler struct {
	dir    string
	client *http.Client
	// metrics has each operator's address for them, by name.
	metrics map[string]string
	errgroup.Group
}

func (s *site) profiler(dir string) (*profiler, error) {
	p := &profiler{dir: dir, metrics: map[string]string{}}
	admin, err := s.credentials(pki.Admin, "admin")
	if err != nil {
		return nil, err
	}
	for z := 1; z < zones; z++ {
		host, port, _ := net.SplitHostPort(s.peers[operatorIn(z)]) // the site made them
		number, _ := strconv.Atoi(port)
		p.metrics[string(operatorIn(z))] = fmt.Sprint(host, ":", number+portsPerOperator-1)
	}
	p.client = rpc.NewClient(admin, pki.Operator)
	if dir == "" {
		return p, nil
	}
	return p, os.MkdirAll(dir, 0o755)
}

// during begins the profiles of a stretch of time.
func (p *profiler) during(ctx context.Context, stage string, d time.Duration) {
	seconds := fmt.Sprint("?seconds=", max(1, int(d.Seconds())))
	p.save(ctx, stage+"-cpu", "profile"+seconds)
	p.save(ctx, stage+"-allocs", "allocs"+seconds)
}

func (p *profiler) save(ctx context.Context, name, path string) {
	if p.dir == "" {
		return
	}
	for operator := range p.metrics {
		p.Go(func() error {
			profile, err := p.get(ctx, operator, "/debug/pprof/"+path)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(p.dir, operator+"-"+name+".pprof"), profile, 0o644)
		})
	}
}

// get reads a page from an operator's port for metrics.
func (p *profiler) get(ctx context.Context, operator, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+p.metrics[operator]+path, nil)
	if err != nil {
		return nil, err
	}
	reply, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	page, err := io.ReadAll(reply.Body)
	if err = errors.Join(err, reply.Body.Close()); err != nil || reply.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s did not give %s: %s", operator, path, reply.Status), err)
	}
	return page, nil
}
