package agent

import (
	"context"
	"crypto/rand"
	"net/http"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/node/leasing"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// This file has what every agent does for a will (rule 23): it keeps each volume's tenure, and answers an heir
// as a survivor or as a keeper. heir.go has the heir's own part.

func (a *agent) willRoutes(mux *http.ServeMux) {
	api.ShowWill.Handle(mux, a.showWill)
	api.TellHeir.Handle(mux, a.hearWord)
	api.SurveyVolume.Handle(mux, a.survey)
	api.MakeStandby.Handle(mux, func(ctx context.Context, req message.StandbyRequest) (fleet.MirrorTestimony, error) {
		return a.keeper.MakeStandby(ctx, mirror.Ref(req))
	})
	api.ExpectHeir.Handle(mux, func(ctx context.Context, id fleet.MirrorID) (rpc.None, error) {
		return rpc.None{}, a.keeper.AdmitHeir(ctx, id, callingMachine(ctx))
	})
	api.SealMirrorForHeir.Handle(mux, a.sealMirrorForHeir)
	api.AwaitAlarm.Handle(mux, a.watchAlarm)
	api.FreezeForHeir.Handle(mux, a.freezeForHeir)
	api.RejoinForHeir.Handle(mux, a.rejoinForHeir)
	api.ReadTailForHeir.HandleStream(mux, a.readTailForHeir)
}

func callingMachine(ctx context.Context) fleet.MachineID {
	return fleet.MachineID(rpc.Caller(ctx).Name)
}

// newTenure has 65 random bits.
func newTenure() fleet.Tenure { return fleet.Tenure(rand.Text()[:13]) }

// renewTenure ends the volume's tenure, and begins another if a member runs. It needs agent.mu.
func (s *slot) renewTenure() {
	var next fleet.Tenure
	if s.proc != nil {
		next = newTenure()
	}
	s.wills.Renew(next)
	s.shown = nil
}

// survey reads a volume for a survey of the ledger. No heir can count on the volume's seal from then on, unless this
// read shows that seal (rule 16).
func (a *agent) survey(ctx context.Context, ref message.VolumeRef) (fleet.Testimony, error) {
	s, release, err := a.use(ref.Volume)
	if err != nil {
		return fleet.Testimony{}, err
	}
	defer release()
	a.locked(func() {
		s.wills.Survey(newTenure())
		s.shown = nil
	})
	a.announce()
	return a.testify(ctx, message.TestifyRequest{VolumeRef: ref})
}

// expectTenure refuses an heir whose will does not name the volume's present tenure.
func (a *agent) expectTenure(req message.TestifyRequest) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.slots[req.Volume]
	if s == nil || req.Tenure == "" {
		return fleet.Refuse(fleet.Denied, "an heir must name the tenure of a member that runs on %s", a.machine)
	} else if refusal := s.wills.Admits(req); refusal != nil {
		return refusal
	}
	return nil
}

// freezeForHeir checks the tenure before the seal, and again after it. A survey that came in between may have found the
// volume unsealed, and the heir then gets no testimony.
func (a *agent) freezeForHeir(ctx context.Context, req message.TestifyRequest) (none fleet.Testimony, _ error) {
	if err := a.expectTenure(req); err != nil {
		return none, err
	}
	t, err := a.testify(ctx, message.TestifyRequest{VolumeRef: req.VolumeRef, Seal: req.Seal, Freeze: true})
	if err != nil {
		return none, err
	}
	if err := a.expectTenure(req); err != nil {
		return none, err
	}
	return t, nil
}

// rejoinForHeir leaves a survivor that holds no call to an operator, since its syncs would compete with other clusters' recoveries.
func (a *agent) rejoinForHeir(ctx context.Context, req message.RejoinRequest) (rejoined bool, _ error) {
	to := req.Rewrite.To
	if err := a.expectTenure(message.TestifyRequest{VolumeRef: refOf(to), Tenure: req.Tenure}); err != nil {
		return false, err
	}
	var allowed, awaited bool
	a.locked(func() {
		if s := a.slots[to.Volume]; s != nil && s.proc != nil {
			allowed, awaited = s.proc.frozen && MayRejoin(s.facts(), a.seals.through(refOf(to)), req.Rewrite), s.proc.state.Calls > 0
		}
	})
	if !allowed {
		return false, fleet.Refuse(fleet.Mismatch, "no frozen member on volume %s can join generation %d as it runs", to.Volume, to.Generation())
	} else if !awaited {
		return false, nil
	}
	if _, err := a.rewrite(ctx, req.Rewrite); err != nil {
		return false, err
	}
	a.locked(func() {
		if s := a.slots[to.Volume]; s != nil {
			s.opened = to
		}
	})
	a.spreadLease()
	return true, nil
}

func (a *agent) sealMirrorForHeir(ctx context.Context, id fleet.MirrorID) (fleet.MirrorTestimony, error) {
	if err := a.keeper.AdmitHeir(leasing.Urgently(ctx), id, callingMachine(ctx)); err != nil {
		return fleet.MirrorTestimony{}, err
	}
	t := a.keeper.Testify(id, true)
	a.reached("will: mirror sealed")
	return t, nil
}

func (a *agent) readTailForHeir(ctx context.Context, req api.HeirsTailRequest, w http.ResponseWriter) (err error) {
	if at := req.Stretch; at.Mirror != "" {
		err = a.keeper.AdmitHeir(leasing.Urgently(ctx), at.Mirror, callingMachine(ctx))
	} else {
		err = a.expectTenure(message.TestifyRequest{VolumeRef: message.VolumeRef{UID: req.UID, Volume: at.Volume}, Tenure: req.Tenure})
	}
	if err != nil {
		return err
	}
	return a.readTail(ctx, api.TailRequest{UID: req.UID, Stretch: req.Stretch}, w)
}
