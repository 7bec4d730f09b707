package access

import (
	"context"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

// Explanation is a fresh look at a cluster, with the certificates of its generations from the oldest.
type Explanation struct {
	api.Assessment
	Certificates []fleet.Certificate `json:"certificates"`
}

// Explain reads the certificates last, so that the generation that it looked at has its own.
func (c *Client) Explain(ctx context.Context, name fleet.ClusterName) (Explanation, error) {
	look, err := c.Assess(ctx, name)
	if err != nil {
		return Explanation{}, err
	}
	history, err := Read(ctx, c, api.GetHistory, name)
	return Explanation{look, history.Certificates}, err
}
