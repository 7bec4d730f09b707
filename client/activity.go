package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Copies returns the databases that are being copied now, with the longest time left first.
func (c *Client) Copies(ctx context.Context) ([]Copy, error) {
	list, err := do[CopyList](ctx, c, request{method: http.MethodGet, path: "copies"})
	return list.Copies, err
}

// Top returns the load and the latency of each cluster and machine that has had any work in the last few seconds.
func (c *Client) Top(ctx context.Context) (Top, error) {
	return do[Top](ctx, c, request{method: http.MethodGet, path: "top"})
}

// Usage returns what each cluster has used from one time to another, or up to now if until is zero.
func (c *Client) Usage(ctx context.Context, since, until time.Time) (Usage, error) {
	query := url.Values{"since": {since.Format(time.RFC3339)}}
	if !until.IsZero() {
		query.Set("until", until.Format(time.RFC3339))
	}
	return do[Usage](ctx, c, request{method: http.MethodGet, path: "usage?" + query.Encode()})
}

// Copy is a database on its way to a member.
type Copy struct {
	Cluster string `json:"cluster"`
	// Volume is the member that receives it, on Machine.
	Volume  string `json:"volume"`
	Machine string `json:"machine"`
	// Source is the volume of the member that sends it, on SourceMachine. Both are empty for the backup store.
	Source        string `json:"source,omitempty"`
	SourceMachine string `json:"sourceMachine,omitempty"`
	// Bytes have arrived, of at most TotalBytes. A database's free space is not sent, so a copy may end early.
	Bytes          int64 `json:"bytes"`
	TotalBytes     int64 `json:"totalBytes"`
	BytesPerSecond int64 `json:"bytesPerSecond"`
	// SecondsLeft is zero if the copy has no rate.
	SecondsLeft int64 `json:"secondsLeft,omitempty"`
	// Installing is set once all of it has arrived.
	Installing bool `json:"installing,omitempty"`
}

// CopyList has the copies that are under way.
type CopyList struct {
	Copies []Copy `json:"copies"`
}

// Top is the fleet's work in the Seconds up to At. The busiest come first.
type Top struct {
	At       time.Time     `json:"at"`
	Seconds  float64       `json:"seconds"`
	Clusters []ClusterLoad `json:"clusters"`
	Machines []MachineLoad `json:"machines"`
	// Unheard are the machines that gave no figures. Their members' work is left out.
	Unheard []string `json:"unheard"`
}

// Load is the single calls of clients. It leaves out watches and the renewals of leases.
type Load struct {
	ReadsPerSecond  float64 `json:"readsPerSecond"`
	WritesPerSecond float64 `json:"writesPerSecond"`
	// FailedPerSecond counts the calls that were refused, timed out, or could not be answered.
	FailedPerSecond  float64 `json:"failedPerSecond"`
	ReadP99Seconds   float64 `json:"readP99Seconds"`
	WriteP99Seconds  float64 `json:"writeP99Seconds"`
	WriteMeanSeconds float64 `json:"writeMeanSeconds"`
}

// Calls is how many there were in a second, of every kind.
func (l Load) Calls() float64 { return l.ReadsPerSecond + l.WritesPerSecond + l.FailedPerSecond }

// ClusterLoad is a cluster's load. The four parts of a write's time add up to WriteMeanSeconds.
type ClusterLoad struct {
	Name string `json:"name"`
	Load
	// QueueSeconds is the wait for a turn. DiskSeconds is the wait for the leader's volume, and MirrorSeconds
	// the further wait for its mirrors. PeersSeconds is the rest: the network, the followers, and applying the write.
	QueueSeconds  float64 `json:"queueSeconds"`
	DiskSeconds   float64 `json:"diskSeconds"`
	PeersSeconds  float64 `json:"peersSeconds"`
	MirrorSeconds float64 `json:"mirrorSeconds"`
}

// MachineLoad is the load of the members on a machine.
type MachineLoad struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	Load
	// EntriesPerSecond are saved to their logs, as leaders or followers. On average each waits DiskSeconds for the disk.
	EntriesPerSecond float64 `json:"entriesPerSecond"`
	DiskSeconds      float64 `json:"diskSeconds"`
	// MirrorSeconds is how long their mirrors, which are on other machines, take to sync a save.
	MirrorSeconds float64 `json:"mirrorSeconds"`
	// CPUBusy and DiskBusy are shares from 0 to 1, of all that runs on the machine. Each is zero if it can't be measured.
	CPUBusy  float64 `json:"cpuBusy"`
	DiskBusy float64 `json:"diskBusy"`
}

// Usage is what the clusters have used. Since and Until are those of the request, rounded down to a whole hour,
// or to a day of UTC if it reaches back more than 47 hours. Until is the present if the request has none.
type Usage struct {
	Since    time.Time      `json:"since"`
	Until    time.Time      `json:"until"`
	Clusters []ClusterUsage `json:"clusters"`
	// Unknown are the times for which there are no accounts. They add no byte-hours. Calls that were made while
	// no operator was working are counted when one works again, if their members can still tell of them.
	Unknown []Span `json:"unknown"`
}

// Span is the time from one moment to another.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// ClusterUsage is what one cluster has used. A later cluster of the same name has another UID.
type ClusterUsage struct {
	Name    string `json:"name"`
	UID     string `json:"uid"`
	Deleted bool   `json:"deleted"`
	// Seconds is how much of the period it existed for.
	Seconds float64 `json:"seconds"`
	// ByteHours are of one copy of its database.
	ByteHours float64 `json:"byteHours"`
	Reads     int64   `json:"reads"`
	Writes    int64   `json:"writes"`
	Failed    int64   `json:"failed"`
	// BackupBytes were written to the backup store.
	BackupBytes int64 `json:"backupBytes"`
	// SomeUncounted is set if those four counts may be too low, as when a machine has died.
	SomeUncounted bool `json:"someUncounted"`
	// DownSeconds are those of its outages. Availability is the rest of Seconds, as a share from 0 to 1.
	DownSeconds  float64 `json:"downSeconds"`
	Availability float64 `json:"availability"`
	// DownUnsure is set if it may have been down for longer.
	DownUnsure bool `json:"downUnsure"`
}
