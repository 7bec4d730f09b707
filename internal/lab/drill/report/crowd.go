package report

import (
	"fmt"
	"io"
)

// Crowd is what a crowd of clients saw, in one cluster or in all.
type Crowd struct {
	Clients int `json:"clients"`
	// Behind is the longest that any client took to hear of a change, from when that was due. It includes the cluster's own outage.
	Behind Seconds `json:"behind"`
	// Retried counts the writes that took more than one try, and Failed those that used up their tries.
	Writes  int `json:"writes"`
	Retried int `json:"retried"`
	Failed  int `json:"failed"`
	// LeasesLost counts the clients that gave their leases up.
	LeasesLost int `json:"leasesLost"`
}

func crowdOf(clusters []Cluster) (all Crowd) {
	for _, cluster := range clusters {
		c := cluster.Crowd
		all = Crowd{all.Clients + c.Clients, max(all.Behind, c.Behind), all.Writes + c.Writes, all.Retried + c.Retried, all.Failed + c.Failed, all.LeasesLost + c.LeasesLost}
	}
	return all
}

func (r *Report) crowdText(table io.Writer) {
	all, crowded := r.Summary.Crowd, r.where(func(c Cluster) bool { return c.Crowd.Clients > 0 })
	if len(crowded) == 0 {
		return
	}
	fmt.Fprintf(table, "crowd\t%d clients of %d clusters; %d gave their leases up\n", all.Clients, len(crowded), all.LeasesLost)
	fmt.Fprintf(table, "its writes\t%d, of which %d were tried again and %d failed\n", all.Writes, all.Retried, all.Failed)
	fmt.Fprintf(table, "its slowest watch\t%s behind, over those clusters\n", spread(crowded, func(c Cluster) Seconds { return c.Crowd.Behind }))
}
