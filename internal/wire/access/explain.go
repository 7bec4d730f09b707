package access

import (
	"context"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// Explanation is a fresh look at a cluster, with the certificates of its generations from the oldest.
type Explanation struct {
	message.Assessment
	Certificates []fleet.Certificate `json:"certificates"`
	// Paths say how each of those generations came about.
	Paths map[fleet.Generation]fleet.Path `json:"paths"`
	// Copies are the databases that its members are receiving.
	Copies []client.Copy `json:"copies,omitempty"`
}

// Explain reads the certificates last, so that the generation that it looked at has its own.
func (c *Client) Explain(ctx context.Context, name fleet.ClusterName) (Explanation, error) {
	look, err := c.Assess(ctx, name)
	if err != nil {
		return Explanation{}, err
	}
	history, err := Read(ctx, c, api.GetHistory, name)
	paths := map[fleet.Generation]fleet.Path{}
	for _, certificate := range history.Certificates {
		paths[certificate.Generation] = certificate.Path()
	}
	e := Explanation{Assessment: look, Certificates: history.Certificates, Paths: paths}
	if err == nil && history.FleetVersion >= fleet.Version02 {
		e.Copies, err = Read(ctx, c, api.ListCopies, name)
	}
	return e, err
}
