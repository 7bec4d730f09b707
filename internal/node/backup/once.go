package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"slices"
	"strings"
	"sync"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"requorum/internal/core/fleet"
)

// An object that is written once breaks a tie: of all who try to create it, one succeeds, and all read what that one wrote.
// It is the one conditional write that a directory and every kind of bucket have. Numbered names make a compare-and-swap of it.

// onceSuffix tells such an object from the file of an upload that is under way.
const onceSuffix = ".v1"

func oncePrefix(id fleet.ID) string { return operatorsPrefix(id) + "once/" }

func onceKey(id fleet.ID, name string) string {
	return oncePrefix(id) + url.PathEscape(name) + onceSuffix
}

// CreateOnce stores a small object unless the fleet has one of that name, and returns the content that stands, whoever wrote it.
// After an error the content may yet come to stand, and it is safe to call again. It fails with ErrUnconditional on a
// store that would let a second writer through.
func (s *Store) CreateOnce(ctx context.Context, id fleet.ID, name string, content []byte) (stands []byte, _ error) {
	if works, _ := s.Conditional(); !works {
		if err := s.CheckConditions(ctx, id); err != nil {
			return nil, err
		}
	}
	if err := s.checkOwner(ctx); err != nil {
		return nil, err
	}
	// A bucket shows its mark during the write, so that a winner waits for one round trip. Nothing is written under a missing mount.
	marked := sync.OnceValue(func() error { return s.marked(ctx) })
	if s.dir != "" && marked() != nil {
		return nil, marked()
	}
	go func() { _ = marked() }()
	outcome, err := s.create(ctx, onceKey(id, name), content)
	if err = cmp.Or(err, marked()); err != nil {
		return nil, err
	} else if outcome == proved {
		return content, nil
	}
	// The SDK repeats a request whose answer was lost, and takes a blank answer for success. So the object says who won.
	if stands, err = s.ReadOnce(ctx, id, name); stands == nil {
		return nil, cmp.Or(err, fmt.Errorf("the store does not show %s, which it took or had", onceKey(id, name)))
	}
	return stands, nil
}

// OnceNames returns, in order, the names that CreateOnce has stored and that begin with a prefix.
func (s *Store) OnceNames(ctx context.Context, id fleet.ID, prefix string) (names []string, _ error) {
	if err := s.marked(ctx); err != nil {
		return nil, err
	}
	objects, err := s.objects(ctx, oncePrefix(id)+url.PathEscape(prefix))
	for key := range objects {
		name, _ := url.PathUnescape(strings.TrimSuffix(strings.TrimPrefix(key, oncePrefix(id)), onceSuffix))
		if onceKey(id, name) == key {
			names = append(names, name)
		}
	}
	if err == nil && len(names) == 0 { // or the mount has just gone
		err = s.marked(ctx)
	}
	slices.Sort(names)
	return names, err
}

// ReadOnce returns nil if the fleet has no object of that name.
func (s *Store) ReadOnce(ctx context.Context, id fleet.ID, name string) ([]byte, error) {
	// It is checked against a listing, so that a page of some proxy's is taken neither for its content nor for its absence.
	key := onceKey(id, name)
	objects, err := s.objects(ctx, key)
	if err != nil {
		return nil, err
	} else if objects[key] == nil {
		return nil, s.marked(ctx)
	}
	content, err := s.readAll(ctx, key)
	if err == nil && int64(len(content)) != objects[key].Size {
		err = fmt.Errorf("the store's answer for %s is not the object that it lists", key)
	}
	if err == nil && s.dir != "" { // its writer may have died before it synced the name
		_, err = watched(ctx, s, func(context.Context, *progress) (any, error) { return nil, s.syncName(key) })
	}
	if err != nil {
		return nil, err
	}
	return content, nil
}

// DeleteOnce frees a name, so a writer that is late can create it again.
func (s *Store) DeleteOnce(ctx context.Context, id fleet.ID, name string) error {
	return s.remove(ctx, onceKey(id, name))
}

// creation is what the store answered to a conditional write.
type creation int

const (
	existed creation = iota
	accepted
	// proved is accepted, with an answer that only a store which has the content could give.
	proved
)

// create stores an object unless it exists.
func (s *Store) create(ctx context.Context, key string, content []byte) (creation, error) {
	shown, err := watched(ctx, s, func(ctx context.Context, p *progress) (bool, error) {
		if s.dir != "" {
			return true, s.writeFile(ctx, key, bytes.NewReader(content), linkFile)
		}
		sum := md5.Sum(content)
		err := s.bucket.Upload(ctx, key, bytes.NewReader(content), &blob.WriterOptions{ContentType: contentType, IfNotExist: true})
		return s.raw == nil || p.tagged(sum[:]), err
	})
	switch {
	case errors.Is(err, fs.ErrExist), gcerrors.Code(err) == gcerrors.FailedPrecondition:
		return existed, nil
	case errors.Is(err, errors.ErrUnsupported), hasCode(err, "NotImplemented"):
		return existed, fmt.Errorf("%w: it refuses them: %w", ErrUnconditional, err)
	case err != nil:
		return existed, err
	case shown:
		return proved, nil
	}
	return accepted, nil
}
