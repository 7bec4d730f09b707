package access

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

// Former is a database that a member kept when Raft replaced it with the leader's. File is where it was saved.
type Former struct {
	Volume   fleet.VolumeID `json:"volume"`
	Revision fleet.Revision `json:"revision"`
	File     string         `json:"file,omitempty"`
}

// formers asks every member, and saves what they kept in dir, if that is set. It names those that did not answer.
func formers(ctx context.Context, members *http.Client, record fleet.Cluster, dir string) (all []Former, unasked []fleet.VolumeID, _ error) {
	for _, m := range record.Members {
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		revisions, err := api.ListFormers.Call(probe, members, m.Address.Control, record.Identity(m))
		if cancel(); err != nil && m.Side != 0 {
			unasked = append(unasked, m.Volume)
		}
		for _, at := range revisions {
			former := Former{Volume: m.Volume, Revision: at}
			if dir != "" {
				former.File = filepath.Join(dir, fmt.Sprintf("%s-%d.db", m.Volume, at))
				if err := saveFormer(ctx, members, m.Address.Control, api.FormerRequest{Identity: record.Identity(m), Revision: at}, former.File); err != nil {
					return nil, nil, fmt.Errorf("saving %s: %w", former.File, err)
				}
			}
			all = append(all, former)
		}
	}
	return all, unasked, nil
}

// saveFormer names the file only once it is whole and durable.
func saveFormer(ctx context.Context, members *http.Client, addr string, req api.FormerRequest, path string) error {
	stream, err := api.SendFormer.Open(ctx, members, addr, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	out, err := os.CreateTemp(filepath.Dir(path), ".saving-")
	if err != nil {
		return err
	}
	_, err = io.Copy(out, stream)
	if err = errors.Join(err, out.Sync(), out.Close()); err != nil {
		return errors.Join(err, os.Remove(out.Name()))
	}
	return os.Rename(out.Name(), path)
}
