package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
)

// Crowds is a process that runs a drill's crowds. In the drill's own process, thousands of the clients' handshakes would queue
// with the probes that time the recovery. It has a session of its own too, since Linux shares a busy host among sessions.
type Crowds struct {
	process *exec.Cmd
	calls   *rpc.Client
}

// CrowdConfig describes one cluster's crowd.
type CrowdConfig struct {
	Cluster fleet.ClusterName
	At      access.Tenant
	Clients int
	Seed    uint64
}

// pipes are the two ends that one side of the process's calls uses.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// StartCrowds runs a command that calls ServeCrowds. That ends with Close, or with this process.
func StartCrowds(command *exec.Cmd) (*Crowds, error) {
	to, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	from, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("starting the crowds' process: %w", err)
	}
	return &Crowds{command, rpc.NewClient(pipes{from, to})}, nil
}

// Close sends every client home.
func (c *Crowds) Close() {
	_ = c.process.Process.Kill() // it may have ended
	_ = c.process.Wait()         // which only says that it was killed
}

func (c *Crowds) call(ctx context.Context, method string, request, reply any) error {
	select {
	case call := <-c.calls.Go("Crowds."+method, request, reply, nil).Done:
		return call.Error
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Gather returns once every client of a cluster's crowd has its lease.
func (c *Crowds) Gather(ctx context.Context, config CrowdConfig) error {
	if err := c.call(ctx, "Gather", config, nil); err != nil {
		return fmt.Errorf("%s's crowd could not connect. A gateway needs two file descriptors for each client, and the drill one: %w", config.Cluster, err)
	}
	return nil
}

// Run has every crowd send its writes until ctx ends, and then waits for the replies.
func (c *Crowds) Run(ctx context.Context) error {
	err := c.call(ctx, "Begin", true, nil)
	<-ctx.Done()
	return errors.Join(err, c.call(context.WithoutCancel(ctx), "End", true, nil))
}

// Strike has each crowd's watched key change now.
func (c *Crowds) Strike() { c.calls.Go("Crowds.Strike", true, nil, nil) }

// CrowdCheck asks what a crowd saw. If its cluster is Writable, the crowd's writes are first read back.
type CrowdCheck struct {
	Cluster  fleet.ClusterName
	Writable bool
}

// Result sends a crowd home once Run has returned, and says what it saw.
func (c *Crowds) Result(ctx context.Context, check CrowdCheck) (CrowdResult, error) {
	var saw CrowdResult
	if err := c.call(ctx, "Result", check, &saw); err != nil {
		return CrowdResult{}, err
	}
	return saw, nil
}

// ServeCrowds is the other side of Crowds. It returns when its input ends.
func ServeCrowds(in io.Reader, out io.WriteCloser) error {
	s := &crowdServer{crowds: map[fleet.ClusterName]*crowd{}}
	s.life, s.end = context.WithCancel(context.Background())
	s.writing, s.endWrites = context.WithCancel(s.life)
	server := rpc.NewServer()
	if err := server.RegisterName("Crowds", s); err != nil {
		return err
	}
	server.ServeConn(pipes{endingReader{in, s.end}, out})
	return nil
}

// endingReader calls end once the drill has gone, so that no call keeps the process alive.
type endingReader struct {
	io.Reader
	end func()
}

func (r endingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil {
		r.end()
	}
	return n, err
}

// crowdServer has a method for each call of Crowds, in the form that net/rpc wants.
type crowdServer struct {
	life, writing  context.Context
	end, endWrites context.CancelFunc
	writers        sync.WaitGroup

	// mu is needed only while the crowds gather.
	mu     sync.Mutex
	crowds map[fleet.ClusterName]*crowd
}

func (s *crowdServer) Gather(config CrowdConfig, _ *bool) error {
	c, err := gather(s.life, config)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.crowds[config.Cluster] = c
	return nil
}

func (s *crowdServer) Begin(bool, *bool) error {
	for _, c := range s.crowds {
		s.writers.Go(func() { c.run(s.writing) })
	}
	return nil
}

func (s *crowdServer) End(bool, *bool) error {
	s.endWrites()
	s.writers.Wait()
	return nil
}

func (s *crowdServer) Strike(bool, *bool) error {
	for _, c := range s.crowds {
		c.strike()
	}
	return nil
}

func (s *crowdServer) Result(check CrowdCheck, saw *CrowdResult) (err error) {
	c := s.crowds[check.Cluster]
	if check.Writable {
		err = c.check(s.life)
	}
	*saw = c.dismiss()
	return err
}
