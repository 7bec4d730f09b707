package control_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/pki"
)

// recertify replaces the certificate in dir, for the same hosts, and returns how to put it back.
func (s *stage) recertify(dir pki.Dir, by *pki.Authority, role pki.Role) (undo func()) {
	creds, old := must(pki.Load(dir))(s), must(os.ReadFile(dir.Cert()))(s)
	if role != "" {
		creds.Identity.Role = role
	}
	signed := must(by.Sign(must(dir.PublicKey())(s), creds.Identity, creds.Hosts...))(s)
	signed.CA = must(os.ReadFile(dir.CA()))(s)
	require.NoError(s, dir.Install(signed))
	return func() { require.NoError(s, dir.Install(pki.Signed{Cert: old, CA: signed.CA})) }
}

func (s *stage) credentials(name string) pki.Dir { return layout.Dir(s.Fleet.Dir).Credentials(name) }

func (s *stage) authority(life time.Duration) *pki.Authority {
	a := must(s.Fleet.Authority())(s)
	a.Life = life
	return a
}

// restartOperators drops their connections, which were made while the certificates were good.
func (s *stage) restartOperators() {
	send(syscall.SIGKILL, s.processes(drill.OperatorProcess, "op"))
}

func TestBadCertificatesAreNamedAndNotTakenForDeath(t *testing.T) {
	play(t, `
fleet: {rebalance: false, topology: {machinesPerRack: 2}, clusters: [{name: a, layout: [z0, z0, z1]}]}
groups: [{name: a, generation: same}]`, func(s *stage) {
		stranger := must(pki.CreateAuthority(s.TempDir()))(s)
		for _, bad := range []struct {
			by   *pki.Authority
			role pki.Role
			says string
		}{
			{stranger, "", "unknown authority"},
			{s.authority(-time.Minute), "", "expired"},
			{s.authority(time.Hour), pki.Viewer, "viewer/"},
		} {
			s.undisturbed(func() {
				// Both the agents and the members of a majority.
				var undo []func()
				for _, m := range s.record("a").Members[:2] {
					member := pki.Dir(filepath.Join(s.Fleet.MachineDir(m.Machine).State(), "members", string(m.Volume)))
					undo = append(undo, s.recertify(s.credentials(string(m.Machine)), bad.by, bad.role), s.recertify(member, bad.by, bad.role))
				}
				s.restartOperators()
				s.eventually(func() error {
					a, err := s.Admin.Assess(s.ctx, "a")
					if err == nil && !slices.ContainsFunc(a.Volumes, func(v message.VolumeLine) bool {
						return v.Problem != nil && v.Problem.Reason == fleet.Denied && strings.Contains(v.Problem.Detail, bad.says)
					}) {
						return fmt.Errorf("explain does not say %q: %+v", bad.says, a.Volumes)
					}
					return err
				})
				time.Sleep(graces)
				for _, u := range undo {
					u()
				}
				s.whole("")
			})
		}

		s.Log("an operator's own certificate is refused")
		s.undisturbed(func() {
			undo := s.recertify(s.credentials("op0"), stranger, "")
			send(syscall.SIGKILL, s.processes(drill.AgentProcess, "all"))
			time.Sleep(graces)
			s.working("op1", "op2")
			undo()
			s.whole("")
		})
	})
}

// Every certificate outlives its life while one cluster and the ledger have no quorum.
func TestCertificatesRenewThemselvesWithNoQuorum(t *testing.T) {
	const life = 15 * time.Second
	play(t, `
fleet: {rebalance: false, topology: {machinesPerRack: 2}, clusters: [{name: a, layout: [z0, z0, z1]}, {name: b, layout: [z1, z2, z2]}]}
groups: [{name: b, generation: same}]
operatorFlags: [--certificate-life=15s]`, func(s *stage) {
		// A tenant renews its own, as with `requorum env`.
		var tenants sync.WaitGroup
		s.Cleanup(tenants.Wait)
		for _, name := range s.Clusters("") {
			tenants.Go(func() {
				for ; s.ctx.Err() == nil; time.Sleep(time.Second) {
					_, _ = s.Admin.TenantAs(s.ctx, name, "root") // it fails while the ledger has no quorum
				}
			})
		}
		dirs := []pki.Dir{s.credentials("op2")}
		for _, machine := range []string{"z1r0m0", "z1r0m1", "z2r0m0", "z2r0m1"} {
			dirs = append(dirs, s.credentials(machine))
		}
		hosts := must(pki.Load(dirs[0]))(s).Hosts
		for _, dir := range dirs {
			s.recertify(dir, s.authority(life), "")
		}
		send(syscall.SIGKILL, slices.Concat(s.processes(drill.AgentProcess, "z1", "z2"), s.processes(drill.OperatorProcess, "op2")))
		s.working("op0", "op1", "op2")
		s.whole("")
		for _, member := range s.processes(drill.MemberProcess, "z1", "z2") {
			dirs = append(dirs, pki.Dir(filepath.Join(s.Fleet.MachineDir(fleet.MachineID(member.Machine)).State(), "members", member.Name)))
		}

		was := s.record("a")
		store := filepath.Join(s.Fleet.Dir, "backups")
		require.NoError(s, os.Rename(store, store+".away")) // or op2 would take the ledger over
		s.kill(sim.Unreachable, "z0", "op1")
		until := time.Now().Add(life)
		for _, dir := range dirs {
			s.eventually(func() error {
				if _, expiry := dir.Deadlines(); expiry.Before(until.Add(life / 2)) {
					return errors.New(string(dir) + " was not renewed")
				}
				return nil
			})
		}
		require.ElementsMatch(s, hosts, must(pki.Load(dirs[0]))(s).Hosts)
		require.NoError(s, os.Rename(store+".away", store))
		s.revive("op1")
		s.kill(sim.Keep, "z0")
		s.recovered(was)
		s.whole("")
	})
}
