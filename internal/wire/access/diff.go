package access

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Difference is how the copies of a disputed cluster differ in their current keys.
type Difference struct {
	Copies []Copy `json:"copies"`
	// Count is how many keys differ, and Keys has the first of them.
	Count int            `json:"count"`
	Keys  []DifferingKey `json:"keys"`
}

// Copy is a volume. Problem says why it was not read, if it was not.
type Copy struct {
	Volume  fleet.VolumeID `json:"volume"`
	Problem string         `json:"problem,omitempty"`
	// Behind is set for a member that has not applied the alarm, and so may lack the last writes.
	Behind bool `json:"behind,omitempty"`
	// Retired is set for one that was replaced. Only its writes of the first revision that differs are shown.
	Retired *fleet.Difference `json:"retired,omitempty"`
}

// DifferingKey has what each volume that was read holds under a key; nil if it lacks the key.
type DifferingKey struct {
	Key  []byte                           `json:"key"`
	Held map[fleet.VolumeID]*api.KeyValue `json:"held"`
}

// Diff reads every key of each member of a disputed cluster, and shows up to limit that differ.
func (c *Client) Diff(ctx context.Context, name fleet.ClusterName, limit int) (d Difference, _ error) {
	history, err := Read(ctx, c, api.GetHistory, name)
	if err != nil {
		return d, err
	}
	record := history.Record
	look, err := c.Assess(ctx, name)
	if err != nil {
		return d, err
	}
	if record.Dispute == "" {
		return d, look.Undisputed()
	}
	members := rpc.NewClient(c.creds, pki.Member)
	defer members.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	var lists []*keyList
	for _, m := range record.Members {
		found := Copy{Volume: m.Volume}
		list, err := listKeys(ctx, members, record, m)
		if fleet.ReasonOf(err) == fleet.Mismatch {
			if _, err = Change(ctx, c, api.ExposeCopy, m.Volume); err == nil {
				list, err = listKeys(ctx, members, record, m)
			}
		}
		if err != nil {
			found.Problem = err.Error()
		} else {
			lists, found.Behind = append(lists, list), behind(look, m.Volume)
		}
		d.Copies = append(d.Copies, found)
	}
	keys, count, err := differingKeys(lists, limit)
	if err != nil {
		return d, err
	}
	d.Count, d.Keys = count, []DifferingKey{}
	old := c.dissent(ctx, record, &d)
	for _, key := range slices.Sorted(maps.Keys(old)) {
		if !slices.ContainsFunc(keys, func(k []byte) bool { return string(k) == key }) {
			keys = append(keys, []byte(key))
		}
	}
	listed := min(count, limit)
	for i, key := range keys {
		held := map[fleet.VolumeID]*api.KeyValue{}
		maps.Copy(held, old[string(key)])
		for _, list := range lists {
			m := list.member
			if held[m.Volume], err = api.ShowKey.Call(ctx, members, m.Address.Control, api.KeyRequest{Identity: record.Identity(m), Key: key}); err != nil {
				return d, fmt.Errorf("reading %s: %w", m.Volume, err)
			}
		}
		if i >= listed && alike(held) {
			continue // it was only written together with one that differs
		} else if i >= listed {
			d.Count++
		}
		if len(d.Keys) < limit {
			d.Keys = append(d.Keys, DifferingKey{key, held})
		}
	}
	return d, nil
}

func behind(look message.Assessment, v fleet.VolumeID) bool {
	return slices.ContainsFunc(look.Volumes, func(line message.VolumeLine) bool {
		return line.Volume == v && line.Disputed != nil && !line.Disputed.Whole
	})
}

func alike(held map[fleet.VolumeID]*api.KeyValue) bool {
	values := slices.Collect(maps.Values(held))
	return !slices.ContainsFunc(values, func(kv *api.KeyValue) bool { return !reflect.DeepEqual(kv, values[0]) })
}

// dissent adds the retired volumes that differ to the copies. It returns the first writes by which they do, by key.
func (c *Client) dissent(ctx context.Context, record fleet.Cluster, d *Difference) map[string]map[fleet.VolumeID]*api.KeyValue {
	old := map[string]map[fleet.VolumeID]*api.KeyValue{}
	for _, r := range record.Retired {
		if record.Dissenter(r.Volume) == nil {
			continue
		}
		found := Copy{Volume: r.Volume, Retired: r.Differs}
		writes, err := Change(ctx, c, api.ShowDissent, r.Volume) // it may have to move the volume
		if err != nil {
			found.Problem = err.Error()
		}
		for _, w := range writes {
			if old[string(w.Key)] == nil {
				old[string(w.Key)] = map[fleet.VolumeID]*api.KeyValue{}
			}
			old[string(w.Key)][r.Volume] = w.Held
		}
		d.Copies = append(d.Copies, found)
	}
	return old
}

// keyList is one member's keys, in order. head is nil at the end.
type keyList struct {
	member fleet.Member
	lines  *json.Decoder
	head   *api.KeySum
}

func (l *keyList) advance() error {
	l.head = nil
	if err := l.lines.Decode(&l.head); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("reading %s: %w", l.member.Volume, err)
	}
	return nil
}

// listKeys opens a member's stream, which ends with ctx.
func listKeys(ctx context.Context, members *http.Client, record fleet.Cluster, m fleet.Member) (*keyList, error) {
	if m.Role == fleet.Joining && m.Fresh {
		return nil, errors.New("it has not joined the cluster")
	} else if m.Address.Control == "" {
		return nil, errors.New("its member has yet to run")
	}
	// A short call first, so that a member that hangs is not given a large database's time.
	probe, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := api.ShowKey.Call(probe, members, m.Address.Control, api.KeyRequest{Identity: record.Identity(m), Key: []byte{0}}); err != nil {
		return nil, err
	}
	stream, err := api.ListKeys.Open(ctx, members, m.Address.Control, record.Identity(m))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() }) // only read from
	return &keyList{member: m, lines: json.NewDecoder(stream)}, nil
}

// differingKeys merges the lists, and counts the keys that are not the same in all.
func differingKeys(lists []*keyList, limit int) (first [][]byte, count int, _ error) {
	for spent := lists; ; {
		var least *api.KeySum
		for _, l := range spent {
			if err := l.advance(); err != nil {
				return nil, 0, err
			}
		}
		for _, l := range lists {
			if l.head != nil && (least == nil || bytes.Compare(l.head.Key, least.Key) < 0) {
				least = l.head
			}
		}
		if least == nil {
			return first, count, nil
		}
		spent = slices.DeleteFunc(slices.Clone(lists), func(l *keyList) bool { return l.head == nil || !bytes.Equal(l.head.Key, least.Key) })
		if len(spent) < len(lists) || slices.ContainsFunc(spent, func(l *keyList) bool { return l.head.Sum != least.Sum }) {
			count++
			if count <= limit {
				first = append(first, least.Key)
			}
		}
	}
}
