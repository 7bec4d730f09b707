package client

import (
	"context"
	"net/http"
)

// Rollout says how far a new release has been staged. A release is named by its number and its build, such as 0.2/3f9a12bc.
type Rollout struct {
	// State is none, moving, paused, stopped or undone. Why says what paused or stopped it.
	State string `json:"state"`
	Why   string `json:"why,omitempty"`
	// From is the release that clusters stay on until they are moved.
	From []string `json:"from"`
	// Chosen has the labels of each start, joined by commas, or "all clusters".
	Chosen       []string `json:"chosen"`
	WatchSeconds float64  `json:"watchSeconds"`
	// Clusters and Machines are empty if the state is none. A summary lacks them too.
	Clusters []RolloutCluster `json:"clusters"`
	Machines []RolloutMachine `json:"machines"`
}

// RolloutCluster is one cluster's part in a rollout.
type RolloutCluster struct {
	Name string `json:"name"`
	// Stage is held, moved, or a few words on what it waits for.
	Stage    string   `json:"stage"`
	Releases []string `json:"releases"`
}

// RolloutMachine is one machine's part in a rollout.
type RolloutMachine struct {
	Name string `json:"name"`
	// Installed is empty if it does not answer.
	Installed string `json:"installed"`
	// KeepsLast is set once it has a copy of the last release.
	KeepsLast bool `json:"keepsLast"`
}

// RolloutRequest chooses clusters to move to a new release, either by Labels or as All.
type RolloutRequest struct {
	// Labels are each KEY=VALUE, or KEY for any value. A cluster must have all of them.
	Labels []string `json:"labels,omitempty"`
	All    bool     `json:"all,omitempty"`
	// Watch is how long each wave is watched, such as "5m". By default it is a minute.
	Watch string `json:"watch,omitempty"`
	// From is needed only if the members run several builds of one release.
	From []string `json:"from,omitempty"`
}

// Rollout returns the rollout that is under way, if any.
func (c *Client) Rollout(ctx context.Context) (Rollout, error) {
	return do[Rollout](ctx, c, request{method: http.MethodGet, path: "rollout"})
}

// StartRollout begins a rollout, or adds clusters to it. Only an admin may, as with the calls below.
func (c *Client) StartRollout(ctx context.Context, req RolloutRequest) (Rollout, error) {
	return change[Rollout](ctx, c, request{method: http.MethodPost, path: "rollout/start", body: req})
}

// PauseRollout has no more members restarted.
func (c *Client) PauseRollout(ctx context.Context) (Rollout, error) {
	return change[Rollout](ctx, c, request{method: http.MethodPost, path: "rollout/pause"})
}

// ResumeRollout goes on after a pause or a stop.
func (c *Client) ResumeRollout(ctx context.Context) (Rollout, error) {
	return change[Rollout](ctx, c, request{method: http.MethodPost, path: "rollout/resume"})
}

// UndoRollout takes every cluster back to the last release.
func (c *Client) UndoRollout(ctx context.Context) (Rollout, error) {
	return change[Rollout](ctx, c, request{method: http.MethodPost, path: "rollout/undo"})
}

// EndRollout has the machines drop the last release. It is refused while a cluster runs another release than its machines have.
func (c *Client) EndRollout(ctx context.Context) (Rollout, error) {
	return change[Rollout](ctx, c, request{method: http.MethodPost, path: "rollout/end"})
}
