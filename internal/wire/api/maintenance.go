package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/maintenance"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// Maintain begins or ends a place's maintenance, and returns once that is on record.
	Maintain = rpc.New[MaintainRequest, *fleet.Maintenance]("admin/maintain", pki.Admin).Ordered()
	// SurveyPlace says how a zone, rack or machine stands.
	SurveyPlace = rpc.New[string, maintenance.Standing]("admin/survey-place", pki.Admin, pki.Viewer)
	// ClearPlace returns once the members in a place have sent their clients elsewhere.
	ClearPlace = rpc.New[string, rpc.None]("admin/clear-place", pki.Admin)
	// SendClientsAway has a member ask all its clients to dial again, and returns when their calls have had their time.
	SendClientsAway = rpc.New[fleet.Identity, rpc.None]("member/send-clients-away", pki.Operator)
)

// MaintainRequest has no For if it has End.
type MaintainRequest struct {
	Place string        `json:"place"`
	For   time.Duration `json:"for,omitzero"`
	End   bool          `json:"end,omitzero"`
}
