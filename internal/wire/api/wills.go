package api

import (
	"context"
	"errors"
	"net/http"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What an operator asks of agents about a will (rule 23).
var (
	// MakeStandby has a keeper sync a standby's header, if its own read of the ledger shows the will as drafted.
	// The reply is the standby's testimony, so the same call later shows whether the keeper still has it.
	MakeStandby = rpc.New[message.StandbyRequest, fleet.MirrorTestimony]("keeper/standby", pki.Operator)
	// ShowWill gives an heir the word of a will that has been made, and is not in effect. Nothing rests on it: the heir
	// only learns whom it will have to call, so that it can connect to them before the word comes.
	ShowWill = rpc.New[message.Word, rpc.None]("agent/show-will", pki.Operator)
	// TellHeir puts the word to an heir's agent. It returns once the heir has opened, or never will. After
	// heir.Patience it may say that the heir is still acting. The recovery goes on if the caller leaves, and a later call gets the same reply.
	TellHeir = rpc.New[message.Word, message.HeirReply]("agent/tell-heir", pki.Operator)
	// SurveyVolume is Testify with no seal, for a survey of the ledger. It first ends the volume's tenure (rule 16).
	SurveyVolume = rpc.New[message.VolumeRef, fleet.Testimony]("agent/survey", pki.Operator)
)

// What an heir asks of other agents. A keeper answers only the machine that the ledger has named to it as the heir's,
// and a survivor's agent only a caller that names the survivor's present tenure.
var (
	// ExpectHeir changes nothing. It has a mirror's keeper learn now whether the caller may seal that mirror.
	ExpectHeir = rpc.New[fleet.MirrorID, rpc.None]("keeper/expect-heir", pki.Agent)
	// AwaitAlarm reports whether a survivor hears no majority. It holds its answer for a moment, in case that comes about.
	AwaitAlarm = rpc.New[AlarmRequest, bool]("agent/await-alarm", pki.Agent)
	// SealMirrorForHeir is TestifyMirror with a seal, and FreezeForHeir is Testify with a seal that spares the process.
	SealMirrorForHeir = rpc.New[fleet.MirrorID, fleet.MirrorTestimony]("keeper/seal-for-heir", pki.Agent)
	FreezeForHeir     = rpc.New[message.TestifyRequest, fleet.Testimony]("agent/freeze-for-heir", pki.Agent)
	// RejoinForHeir is Rewrite for a frozen survivor, and then OpenGate. It reports false, and does nothing, if no client waits there.
	RejoinForHeir = rpc.New[message.RejoinRequest, bool]("agent/rejoin-for-heir", pki.Agent)
	// ReadTailForHeir is ReadTail.
	ReadTailForHeir = rpc.New[HeirsTailRequest, rpc.None]("agent/read-tail-for-heir", pki.Agent)
)

// PrepareCarry tells a member what it may soon be carried as, and with which mirrors. It changes nothing that counts.
var PrepareCarry = rpc.New[message.MirrorsRequest, rpc.None]("member/prepare-carry", pki.Agent)

// NameHeir tells a survivor who the heir of its cluster's new will is. It only passes that on to the gateways.
var NameHeir = rpc.New[fleet.Identity, rpc.None]("member/name-heir", pki.Operator)

// AlarmRequest names a survivor, and the members that are said to be down.
type AlarmRequest struct {
	Volume fleet.VolumeID   `json:"volume"`
	Tenure fleet.Tenure     `json:"tenure"`
	Down   []fleet.MemberID `json:"down"`
}

// HeirsTailRequest names a stretch of one cluster's history. Tenure is that of its volume, if it is on one.
type HeirsTailRequest struct {
	UID     fleet.ClusterUID `json:"uid"`
	Stretch fleet.Stretch    `json:"stretch"`
	Tenure  fleet.Tenure     `json:"tenure,omitzero"`
}

// Survey calls SurveyVolume. An agent of release 0.1 lacks that call and can be no heir, so it is simply asked to testify.
func Survey(ctx context.Context, c *http.Client, addr string, ref message.VolumeRef) (fleet.Testimony, error) {
	t, err := SurveyVolume.Call(ctx, c, addr, ref)
	if errors.Is(err, rpc.ErrNoSuchCall) {
		return Testify.Call(ctx, c, addr, message.TestifyRequest{VolumeRef: ref})
	}
	return t, err
}
