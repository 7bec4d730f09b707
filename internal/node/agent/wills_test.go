package agent_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// word puts a will in effect that names the member's present tenure.
func (c *tenant) word(id fleet.WillID) (word message.Word) {
	word.Record.Will = &fleet.Will{
		ID: id, Stage: fleet.WillInEffect, Heir: c.id.In(c.id.Generation()+1, c.id.LineageOf()),
		Voters: []fleet.WillVoter{{Volume: c.id.Volume, Member: c.id.Member, Tenure: c.look().Tenure}},
	}
	return word
}

// freezeAsHeir is another agent's call.
func (c *tenant) freezeAsHeir(tenure fleet.Tenure) (fleet.Testimony, error) {
	heir, req := rpc.NewClient(c.credentials(pki.Identity{Role: pki.Agent, Name: "heir"}), pki.Agent), c.freezeRequest()
	defer heir.CloseIdleConnections()
	req.Tenure = tenure
	return api.FreezeForHeir.Call(c.t.Context(), heir, c.Listen, req)
}

func TestATenureEndsWithItsProcessItsAgentOrASurvey(t *testing.T) {
	slow.Test(t)
	c := newWorld(t).newMachine().create("shop")
	for name, end := range map[string]func(){
		"the member restarts": func() { c.signal(syscall.SIGKILL); c.write(1) },
		"the agent restarts":  func() { c.restartAgent("") },
		"a survey reads it":   func() { must(c.machine, api.SurveyVolume, c.ref()) },
	} {
		word := c.word(fleet.WillID(name))
		old := word.Record.Will.Voters[0].Tenure
		require.NotEmpty(t, old)
		require.Equal(t, message.HeirDeclined, must(c.machine, api.TellHeir, word).Stage, "its member hears a majority")
		end()
		require.Equal(t, message.HeirFailed, must(c.machine, api.TellHeir, word).Stage, "%s, so it can't vouch for the decline", name)
		_, err := c.freezeAsHeir(old)
		refused(t, fleet.Mismatch, err)
		c.eventually("the operators hear of the next tenure", func() bool {
			said := c.operators[0].hint(c.id.Volume).Tenure
			return said != old && said == c.look().Tenure
		})
		c.write(1)
	}
	_, err := c.freezeAsHeir("")
	refused(t, fleet.Denied, err)
	frozen, err := c.freezeAsHeir(c.look().Tenure)
	require.NoError(t, err)
	require.True(t, frozen.Running)
}

func TestAnHeirGetsNoTestimonyIfASurveyFoundTheVolumeUnsealedMeanwhile(t *testing.T) {
	slow.Test(t)
	c := newWorld(t).newMachine().create("shop")
	require.NoError(t, syscall.Mkfifo(c.turnstile(), 0o600))
	c.restartAgent("wait at freeze: recorded")
	c.eventually("the member is taken over", func() bool { return must(c.machine, api.AskReport, rpc.None{}).Volumes[0].Serving })
	tenure, answered := c.look().Tenure, make(chan error)
	go func() {
		_, err := c.freezeAsHeir(tenure)
		answered <- err
	}()
	turnstile, err := os.OpenFile(c.turnstile(), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.Zero(t, must(c.machine, api.SurveyVolume, c.ref()).SealedThrough)
	require.NoError(t, turnstile.Close())
	refused(t, fleet.Mismatch, <-answered)
}

func TestAKeeperLetsNoAgentSealAMirrorThatNoWillGivesIt(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, keeper := w.newMachine().create("shop"), w.newMachine()
	must(c.machine, api.NoteMirrors, message.MirrorsRequest{Identity: c.id, Notes: keeper.mirrorOn("only")})
	c.eventually("it is aligned", func() bool { return c.state().Mirrors[0].Aligned })
	stranger := rpc.NewClient(c.credentials(pki.Identity{Role: pki.Agent, Name: "stranger"}), pki.Agent)
	defer stranger.CloseIdleConnections()
	_, err := api.SealMirrorForHeir.Call(t.Context(), stranger, keeper.Listen, "only")
	refused(t, fleet.Denied, err)
	_, err = api.ReadTailForHeir.Open(t.Context(), stranger, keeper.Listen, api.HeirsTailRequest{UID: c.id.UID, Stretch: fleet.Stretch{Mirror: "only"}})
	refused(t, fleet.Denied, err)
	_, err = api.ReadTailForHeir.Open(t.Context(), stranger, c.Listen, api.HeirsTailRequest{UID: c.id.UID, Stretch: fleet.Stretch{Volume: c.id.Volume}})
	refused(t, fleet.Denied, err)
	c.write(1)
}

func TestAnHeirsVolumeAndItsMirrorKeepItsCertificateForThatGenerationAlone(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, keeper := w.newMachine().create("shop"), w.newMachine()
	onMirror := func(id fleet.MirrorID) *fleet.Certificate {
		return must(keeper, api.TestifyMirror, message.TestifyMirrorRequest{ID: id}).Certificate
	}
	req := c.nextCarry(c.freeze(), keeper.mirrorOn("standby"))
	req.Certificate = &fleet.Certificate{Cluster: "shop", Generation: req.To.Generation(), Origin: req.Origin, Why: "it is the freshest"}
	c.open(req)
	keeper.restartAgent("")
	require.Equal(t, req.Certificate, onMirror("standby"))
	frozen := c.freeze()
	require.Equal(t, req.Certificate, frozen.Certificate)
	require.Equal(t, req.Certificate, must(c.machine, api.Testify, message.TestifyRequest{VolumeRef: c.ref()}).Certificate, "read from its files")

	c.open(c.nextCarry(frozen, keeper.mirrorOn("later")))
	require.Nil(t, onMirror("later"))
	require.Nil(t, c.seal().Certificate)
}
