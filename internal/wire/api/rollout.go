package api

import (
	"time"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// GetRollout says how far the rollout has come. It asks every machine which programs it has.
	GetRollout = rpc.New[rpc.None, client.Rollout]("admin/rollout", pki.Admin, pki.Provisioner, pki.Viewer)
	// OrderRollout returns once the order is on record.
	OrderRollout = rpc.New[RolloutOrder, client.Rollout]("admin/order-rollout", pki.Admin).Ordered()
	// ReadStaging is called by an agent whose grant names another revision of the rollout than it has.
	ReadStaging = rpc.New[rpc.None, fleet.StagingCopy]("operator/staging", pki.Agent)
)

// RolloutVerb is what to do with the rollout.
type RolloutVerb string

// The verbs.
const (
	StartRollout  RolloutVerb = "start"
	PauseRollout  RolloutVerb = "pause"
	ResumeRollout RolloutVerb = "resume"
	UndoRollout   RolloutVerb = "undo"
	EndRollout    RolloutVerb = "end"
)

// RolloutOrder has more than a verb only for a start, which names either some labels or all clusters.
type RolloutOrder struct {
	Verb   RolloutVerb     `json:"verb"`
	Labels []string        `json:"labels,omitzero"`
	All    bool            `json:"all,omitzero"`
	Watch  time.Duration   `json:"watch,omitzero"`
	From   []fleet.Program `json:"from,omitzero"`
}

// Programs are those that a machine can start members with.
type Programs struct {
	Installed fleet.Program `json:"installed"`
	// KeepsLast is set if it has a copy of the release that Staging comes from.
	KeepsLast bool              `json:"keepsLast,omitzero"`
	Staging   fleet.StagingCopy `json:"staging,omitzero"`
}
