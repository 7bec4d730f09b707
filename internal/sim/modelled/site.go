package modelled

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"requorum/internal/fleet"
	"requorum/internal/ledger"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

const (
	// Ports count down from topPort, away from those that the kernel gives to connections. Only the
	// largest fleets reach the low ones that the machine's own services use.
	topPort, portsPerOperator = 32000, 3
	recordsAtOnce             = 256
)

// site is a run's directory, addresses, certificates and operators.
type site struct {
	dir, host string
	port      int
	authority *pki.Authority
	peers     map[fleet.OperatorID]string
	operators []*exec.Cmd
}

func newSite(dir string) (s *site, err error) {
	// A loopback address of its own lets runs share a machine.
	s = &site{dir: dir, host: fmt.Sprintf("127.%d.%d.%d", 200+rand.N(50), rand.N(256), 1+rand.N(254)), port: topPort, peers: map[fleet.OperatorID]string{}}
	for z := range zones {
		s.port -= portsPerOperator - 1
		s.peers[operatorIn(z)] = s.address()
	}
	s.authority, err = pki.CreateAuthority(filepath.Join(dir, "authority"))
	return s, err
}

func operatorIn(zone int) fleet.OperatorID { return fleet.OperatorID(fmt.Sprint("op", zone)) }

func (s *site) address() string {
	s.port--
	return fmt.Sprint(s.host, ":", s.port)
}

func (s *site) credentials(role pki.Role, name string) (*pki.Credentials, error) {
	dir := pki.Dir(filepath.Join(s.dir, "credentials", name))
	if err := s.authority.Issue(dir, pki.Identity{Role: role, Name: name}, s.host); err != nil {
		return nil, err
	}
	return pki.Load(dir)
}

// seed creates the ledger with the fleet already in it.
func (s *site) seed(ctx context.Context, records []fleet.Cluster) error {
	var store *ledger.Store
	for name := range s.peers {
		creds, err := s.credentials(pki.Operator, string(name))
		if err != nil {
			return err
		}
		dir := filepath.Join(s.dir, string(name), "ledger")
		if err := ledger.Create(dir, name, s.peers); err != nil {
			return err
		}
		if store, err = ledger.Start(ctx, ledger.Config{Dir: dir, Credentials: creds, Peers: s.peers}); err != nil {
			return err
		}
		defer store.Close()
	}
	var puts errgroup.Group
	puts.SetLimit(recordsAtOnce)
	for _, c := range records {
		puts.Go(func() error {
			_, err := store.Put(ctx, ledger.Record{Cluster: c}, nil)
			return err
		})
	}
	return puts.Wait()
}

func (s *site) serve(ctx context.Context, address string, creds *pki.Credentials, handler http.Handler) error {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	go func() {
		if err := rpc.Serve(ctx, l, creds, handler); err != nil {
			slog.Error("a modelled part stopped listening", "address", address, "error", err)
		}
	}()
	return nil
}

// listen has the machines answer, and gives each a client with a certificate in its own name.
func (s *site) listen(ctx context.Context, machines []*machine) error {
	agent, errAgent := s.credentials(pki.Agent, "agents")
	member, errMember := s.credentials(pki.Member, "members")
	if err := errors.Join(errAgent, errMember); err != nil {
		return err
	}
	public, errPublic := agent.Dir.PublicKey()
	key, errKey := os.ReadFile(agent.Dir.Key())
	if err := errors.Join(errPublic, errKey); err != nil {
		return err
	}
	for _, m := range machines {
		signed, err := s.authority.Sign(public, pki.Identity{Role: pki.Agent, Name: string(m.ID)})
		if err != nil {
			return err
		}
		pair, err := tls.X509KeyPair(signed.Cert, key)
		if err != nil {
			return err
		}
		m.client, m.operators = rpc.NewClient(agent, pki.Operator), s.peers
		m.client.Transport.(*http.Transport).TLSClientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
		for range s.peers {
			m.news = append(m.news, make(chan struct{}, 1))
		}
		handler := m.handler()
		if err := errors.Join(s.serve(ctx, m.Agent, agent, handler), s.serve(ctx, m.control, member, handler)); err != nil {
			return err
		}
	}
	return nil
}

// startOperators runs the real operators, each as its own process.
func (s *site) startOperators(binary, scheduler string, flags []string) error {
	var peers []string
	for name, address := range s.peers {
		peers = append(peers, string(name)+"="+address)
	}
	for z := range zones {
		name := string(operatorIn(z))
		log, err := os.Create(filepath.Join(s.dir, name+".log"))
		if err != nil {
			return err
		}
		cmd := exec.Command(binary, append([]string{
			"operator", "--state", filepath.Join(s.dir, name), "--credentials", filepath.Join(s.dir, "credentials", name),
			"--authority", filepath.Join(s.dir, "authority"), "--peers", strings.Join(peers, ","), "--scheduler", scheduler,
			"--lease", lease.String(), "--backup-url", "file://" + s.dir, "--backup-every", "0",
		}, flags...)...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := errors.Join(cmd.Start(), log.Close()); err != nil {
			return err
		}
		s.operators = append(s.operators, cmd)
	}
	return nil
}

func (s *site) stopOperators() {
	for _, cmd := range s.operators {
		_, _ = cmd.Process.Kill(), cmd.Wait() // it may have ended already, and its status is the signal
	}
}
