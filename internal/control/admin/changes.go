package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

const labelsField = "labels"

// changes lists the fields of a cluster's spec that differ, by their names in a fleet file.
func changes(was, is fleet.Spec) (all []api.FieldChange) {
	field := func(name string, from, to any) {
		if from != to {
			all = append(all, api.FieldChange{Cluster: was.Name, Field: name, From: fmt.Sprint(from), To: fmt.Sprint(to)})
		}
	}
	field("members", was.Members, is.Members)
	field("priority", was.Priority, is.Priority)
	field(labelsField, cmp.Or(was.Labels.String(), "none"), cmp.Or(is.Labels.String(), "none"))
	field("pool", cmp.Or(was.Pool, "the shared one"), cmp.Or(is.Pool, "the shared one"))
	field("quota", quota(was.Tuning.QuotaBytes), quota(is.Tuning.QuotaBytes))
	field("compaction", was.Tuning.Compaction, is.Tuning.Compaction)
	field("retention", was.Retention, is.Retention)
	field("maxRequest", quota(was.Tuning.RequestBytes), quota(is.Tuning.RequestBytes))
	field("maxTxnOps", was.Tuning.TxnOps, is.Tuning.TxnOps)
	field("watchProgress", was.Tuning.WatchProgress, is.Tuning.WatchProgress)
	field("logLevel", cmp.Or(was.Tuning.LogLevel, "error"), cmp.Or(is.Tuning.LogLevel, "error"))
	field("gateway", cmp.Or(was.Tuning.Gateway(), "pass"), cmp.Or(is.Tuning.Gateway(), "pass"))
	field("limits.writesPerSecond", count(was.Limits.WritesPerSecond), count(is.Limits.WritesPerSecond))
	field("limits.bytesPerSecond", quota(was.Limits.BytesPerSecond), quota(is.Limits.BytesPerSecond))
	field("limits.connections", count(was.Limits.Connections), count(is.Limits.Connections))
	field("limits.watches", count(was.Limits.Watches), count(is.Limits.Watches))
	field("clientCA", clientCA(was.ClientCA), clientCA(is.ClientCA))
	field("mirror", cmp.Or(was.Mirror, "the fleet's"), cmp.Or(is.Mirror, "the fleet's"))
	return all
}

// adoptSettings gives the fleet the settings of a request, and lists those that changed.
func adoptSettings(s *fleet.Settings, req api.ApplyRequest) (all []api.FieldChange, _ error) {
	if req.Rebalance != nil && *req.Rebalance != s.Policy().Rebalance {
		all = append(all, api.FieldChange{Field: "rebalance", From: fmt.Sprint(s.Policy().Rebalance), To: fmt.Sprint(*req.Rebalance)})
		s.Rebalance = req.Rebalance
	}
	if req.Mirror != nil {
		if was, is := cmp.Or(s.Mirror, fleet.MirrorExposed), cmp.Or(*req.Mirror, fleet.MirrorExposed); was != is {
			all, s.Mirror = append(all, api.FieldChange{Field: "mirror", From: string(was), To: string(is)}), is
		}
	}
	if was, is := s.Policy().SuspectsAfter(), req.SuspectAfter; is != 0 && is != was {
		if is < fleet.LeastSuspectAfter || is > fleet.MostSuspectAfter {
			return nil, fleet.Refuse(fleet.Invalid, "suspectAfter must be from %s to %s, not %s", fleet.LeastSuspectAfter, fleet.MostSuspectAfter, is)
		}
		all, s.SuspectAfter = append(all, api.FieldChange{Field: "suspectAfter", From: was.String(), To: is.String()}), is
		if is == fleet.DefaultSuspectAfter {
			s.SuspectAfter = 0 // the default is stored as none
		}
	}
	return all, checkMirror(s.Mirror)
}

func checkMirror(policy fleet.MirrorPolicy) error {
	if !slices.Contains([]fleet.MirrorPolicy{"", fleet.MirrorExposed, fleet.MirrorAll, fleet.MirrorNone}, policy) {
		return fleet.Refuse(fleet.Invalid, "mirror must be exposed, all or none, not %.60q", policy)
	}
	return nil
}

type quota int64

func (q quota) String() string {
	if q == 0 {
		return "the default"
	}
	return humanize.IBytes(uint64(q))
}

// clientCA is shown by its authorities' names, and the start of its sum, since a new authority often has the old one's name.
type clientCA fleet.ClientCA

func (ca clientCA) String() string {
	if ca == "" {
		return "none"
	}
	authorities, _ := pki.ReadClientCA(string(ca)) // checkSpec refuses one that can't be read
	var names []string
	for _, cert := range authorities {
		names = append(names, fmt.Sprintf("%.80q", cert.Subject))
	}
	return fmt.Sprintf("%s (%.8s)", strings.Join(names, " and "), fleet.ClientCA(ca).Sum())
}

type count int64

func (n count) String() string {
	if n == 0 {
		return "the default"
	}
	return humanize.Comma(int64(n))
}

// relaidOut reports whether a spec asks an existing cluster for another layout, which moves no member.
func relaidOut(was, is fleet.Spec) bool {
	return len(is.Layout) > 0 && !slices.Equal(was.Layout, is.Layout)
}
