package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// A standby cluster and its source talk only through small notes (rule 26). The standby's store has its fate,
// as ID.follows, ID.promoted or ID.removed. The source's store has the standby's request, and the source's answer.
const standbysTop, requestInfix, answerKind, standbySuffix = "~standbys/", "asks-", "answer", ".json"

func standbyKey(id fleet.StandbyID, kind string) string {
	return standbysTop + string(id) + "." + kind + standbySuffix
}

// OpenForeign opens another fleet's store. Nothing is ever written there but a standby's request.
func OpenForeign(ctx context.Context, location string) (*Store, error) {
	s, err := Open(ctx, location)
	if err == nil {
		s.foreign = true
	}
	return s, err
}

// StandbyRequest asks a source to mind a standby, whose store is at Home.
type StandbyRequest struct {
	ID     fleet.StandbyID
	Source Cluster
	Home   string
}

func (r StandbyRequest) key() string {
	return standbyKey(r.ID, requestInfix+string(r.Source.Name)+"."+string(r.Source.UID))
}

// StandbyAnswer has Heard once every member of the source minds the standby, and otherwise says why not.
type StandbyAnswer struct {
	Heard      bool
	Problem    string
	Spec       fleet.Spec
	LeaseBound fleet.LeaseBound
}

// StandbyNotes are all that one listing shows. The requests lack Home.
type StandbyNotes struct {
	Fates    map[fleet.StandbyID]fleet.StandbyFate
	Requests []StandbyRequest
}

// Standbys lists the notes of one, or of all if the ID is empty.
func (s *Store) Standbys(ctx context.Context, only fleet.StandbyID) (notes StandbyNotes, _ error) {
	objects, err := s.objects(ctx, standbysTop+string(only))
	if err != nil {
		return notes, err
	}
	notes.Fates = map[fleet.StandbyID]fleet.StandbyFate{}
	for key := range objects {
		name, whole := strings.CutSuffix(strings.TrimPrefix(key, standbysTop), standbySuffix)
		first, kind, _ := strings.Cut(name, ".")
		id := fleet.StandbyID(first)
		if !whole || !isPlain(first) {
			continue
		}
		if source, isRequest := strings.CutPrefix(kind, requestInfix); isRequest {
			name, uid, _ := strings.Cut(source, ".")
			notes.Requests = append(notes.Requests, StandbyRequest{ID: id, Source: Cluster{fleet.ClusterName(name), fleet.ClusterUID(uid)}})
		}
		for _, fate := range []fleet.StandbyFate{fleet.StandbyFollows, fleet.StandbyRemoved, fleet.StandbyPromoted} { // each outweighs those before
			if objects[standbyKey(id, string(fate))] != nil {
				notes.Fates[id] = fate
			}
		}
	}
	return notes, nil
}

// FateOf returns zero only if the store is in reach, and has no note.
func (s *Store) FateOf(ctx context.Context, id fleet.StandbyID) (fleet.StandbyFate, error) {
	if err := s.marked(ctx); err != nil {
		return "", err
	}
	notes, err := s.Standbys(ctx, id)
	return notes.Fates[id], err
}

// NoteFate stores a standby's fate, with its record.
func (s *Store) NoteFate(ctx context.Context, id fleet.StandbyID, fate fleet.StandbyFate, record any) error {
	return s.putNote(ctx, standbyKey(id, string(fate)), record)
}

// ReadFollower reads the record that was noted as it followed.
func (s *Store) ReadFollower(ctx context.Context, id fleet.StandbyID, record any) error {
	return s.readNote(ctx, standbyKey(id, string(fleet.StandbyFollows)), record)
}

// PutRequest needs no ownership of the store.
func (s *Store) PutRequest(ctx context.Context, r StandbyRequest) error {
	if !isPlain(string(r.ID)) {
		return fleet.Refuse(fleet.Invalid, "%.80q is not the ID of a standby", r.ID)
	} else if err := s.marked(ctx); err != nil {
		return err
	}
	text, _ := json.Marshal(r) // it has only strings
	return s.send(ctx, r.key(), bytes.NewReader(text), int64(len(text)))
}

// HomeOf reads that of a listed request.
func (s *Store) HomeOf(ctx context.Context, r StandbyRequest) (string, error) {
	err := s.readNote(ctx, r.key(), &r)
	return r.Home, err
}

// DropRequest is for one that the source will never take up.
func (s *Store) DropRequest(ctx context.Context, r StandbyRequest) error {
	return s.remove(ctx, r.key())
}

// PutAnswer replaces the source's last one.
func (s *Store) PutAnswer(ctx context.Context, id fleet.StandbyID, a StandbyAnswer) error {
	return s.putNote(ctx, standbyKey(id, answerKind), a)
}

// Answer returns nil if the source has given none.
func (s *Store) Answer(ctx context.Context, id fleet.StandbyID) (*StandbyAnswer, error) {
	key, a := standbyKey(id, answerKind), new(StandbyAnswer)
	if objects, err := s.objects(ctx, key); err != nil || objects[key] == nil {
		return nil, err
	}
	return a, s.readNote(ctx, key, a)
}

func (s *Store) putNote(ctx context.Context, key string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.writeIfMarked(ctx, key, text)
}

func (s *Store) readNote(ctx context.Context, key string, value any) error {
	text, err := s.readAll(ctx, key)
	if err == nil {
		err = json.Unmarshal(text, value)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	return nil
}

// Onward is what one listing of an archive shows to a reader that has it up to an entry.
type Onward struct {
	// Chain leads on from that entry. Beyond is set if the archive goes on where it does not.
	Chain
	Beyond bool
	// Branch is the latest that has begun. Entries that were read on an earlier one may have been left behind.
	Branch Branch
}

// OnwardFrom makes that listing.
func (s *Store) OnwardFrom(ctx context.Context, c Cluster, at fleet.Position) (o Onward, _ error) {
	objects, err := s.listArchive(ctx, c, at)
	sound, damaged := objects.segments(c)
	o.Chain = NewChain(fleet.Backup{Applied: at}, sound)
	for _, g := range append(damaged, sound...) {
		o.Beyond = o.Beyond || g.Last.Compare(o.End()) > 0
	}
	for _, n := range objects.forks(c.archivePrefix()) {
		o.Branch = max(o.Branch, n.Branch)
	}
	return o, err
}

// LeaseBound returns the highest that NoteLeaseBound was given, or zero.
func (s *Store) LeaseBound(ctx context.Context, c Cluster) (time.Duration, error) {
	objects, err := s.objects(ctx, c.keyWith(leaseBoundInfix))
	return objects.leaseBound(c), err
}
