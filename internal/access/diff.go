package access

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// Difference is how the sides of a dispute differ in their current keys.
type Difference struct {
	Sides []Side `json:"sides"`
	// Count is how many keys differ, and Keys has the first of them.
	Count int            `json:"count"`
	Keys  []DifferingKey `json:"keys"`
	// Formers are the databases that Raft has replaced. Those of the Unasked are not known.
	Formers []Former         `json:"formers,omitempty"`
	Unasked []fleet.VolumeID `json:"unasked,omitempty"`
}

// Side is volumes whose keys are the same. Read is the one that was read, or Problem says why none was.
type Side struct {
	Volumes []fleet.VolumeID `json:"volumes"`
	Read    fleet.VolumeID   `json:"read,omitempty"`
	Problem string           `json:"problem,omitempty"`
}

// DifferingKey has what each volume that was read holds under a key; nil if it lacks the key.
type DifferingKey struct {
	Key  []byte                           `json:"key"`
	Held map[fleet.VolumeID]*api.KeyValue `json:"held"`
}

// Diff reads every key of one member on each side of a dispute, and shows up to limit that differ.
// If saveIn is set, it first saves the former databases there.
func (c *Client) Diff(ctx context.Context, name fleet.ClusterName, limit int, saveIn string) (d Difference, _ error) {
	history, err := Read(ctx, c, api.GetHistory, name)
	if err != nil {
		return d, err
	}
	record := history.Record
	if record.Dispute == "" {
		return d, fleet.Refuse(fleet.Mismatch, "the copies of %s are not in dispute", name)
	}
	members := rpc.NewClient(c.creds, pki.Member)
	defer members.CloseIdleConnections()
	if d.Formers, d.Unasked, err = formers(ctx, members, record, saveIn); err != nil {
		return d, err
	}
	ctx, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	var lists []*keyList
	for _, volumes := range record.Sides() {
		side := Side{Volumes: volumes}
		if list, err := openSide(ctx, members, record, volumes); err != nil {
			side.Problem = err.Error()
		} else {
			side.Read, lists = list.member.Volume, append(lists, list)
		}
		d.Sides = append(d.Sides, side)
	}
	keys, count, err := differingKeys(lists, limit)
	if err != nil {
		return d, err
	}
	d.Count, d.Keys = count, []DifferingKey{}
	for _, key := range keys {
		held := map[fleet.VolumeID]*api.KeyValue{}
		for _, list := range lists {
			m := list.member
			if held[m.Volume], err = api.ShowKey.Call(ctx, members, m.Address.Control, api.KeyRequest{Identity: record.Identity(m), Key: key}); err != nil {
				return d, fmt.Errorf("reading %s: %w", m.Volume, err)
			}
		}
		d.Keys = append(d.Keys, DifferingKey{key, held})
	}
	return d, nil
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

// openSide asks each of a side's members until one answers. The stream ends with ctx.
func openSide(ctx context.Context, members *http.Client, record fleet.Cluster, volumes []fleet.VolumeID) (*keyList, error) {
	err := errors.New("it has left the cluster")
	for _, v := range volumes {
		m := record.Member(v)
		if m == nil {
			continue
		}
		// A short call first, so that a member that hangs is not given a large database's time.
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err = api.ShowKey.Call(probe, members, m.Address.Control, api.KeyRequest{Identity: record.Identity(*m), Key: []byte{0}})
		if cancel(); err != nil {
			continue
		}
		var stream io.ReadCloser
		if stream, err = api.ListKeys.Open(ctx, members, m.Address.Control, record.Identity(*m)); err == nil {
			context.AfterFunc(ctx, func() { _ = stream.Close() }) // only read from
			return &keyList{member: *m, lines: json.NewDecoder(stream)}, nil
		}
	}
	return nil, err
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
			if count++; count <= limit {
				first = append(first, least.Key)
			}
		}
	}
}
