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
	// TellHeir puts the word to an heir's agent. It returns once the heir has opened, or never will, which takes
	// heir.Patience at most. The recovery goes on if the caller leaves, and a later call gets the same reply.
	TellHeir = rpc.New[message.Word, message.HeirReply]("agent/word", pki.Operator)
	// SurveyVolume is Testify with no seal, for a survey of the ledger. It first ends the volume's tenure (rule 16).
	SurveyVolume = rpc.New[message.VolumeRef, fleet.Testimony]("agent/survey", pki.Operator)
)

// Survey calls SurveyVolume. An agent of release 0.1 lacks that call and can be no heir, so it is simply asked to testify.
func Survey(ctx context.Context, c *http.Client, addr string, ref message.VolumeRef) (fleet.Testimony, error) {
	t, err := SurveyVolume.Call(ctx, c, addr, ref)
	if errors.Is(err, rpc.ErrNoSuchCall) {
		return Testify.Call(ctx, c, addr, message.TestifyRequest{VolumeRef: ref})
	}
	return t, err
}
