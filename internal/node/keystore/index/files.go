package index

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable"
)

// A run's file is named for its span. There is no list of the files: the index is the chain of the widest runs from the
// first checkpoint on, and each run is complete and synced before it gets its name.
const (
	runSuffix = ".run"
	runFormat = "%d-%d" + runSuffix
)

func (s span) name() string { return fmt.Sprintf(runFormat, s.first, s.last) }

// Saved reports whether each run has its file.
func (x *Index) Saved() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return !slices.ContainsFunc(x.runs, func(r *run) bool { return !r.saved })
}

// Save gives a file to each run that has none, and then removes all other runs' files. The database must have committed the runs'
// rows. After any error but ErrDamaged the index still works, and Save may be tried again.
func (x *Index) Save(ctx context.Context) error {
	v := x.View()
	defer v.Close()
	if x.built { // any files are of another database, and could pass for a part of the chain
		if err := Discard(x.dir); err != nil {
			return err
		}
		x.built = false
	}
	var names []string
	for i, r := range v.runs {
		if names = append(names, r.name()); !r.saved {
			saved, err := r.save(ctx, x.dir)
			if err != nil {
				return err
			}
			x.swap(i, i+1, saved)
		}
	}
	if err := durable.Sync(x.dir); err != nil {
		return err
	}
	return remove(x.dir, func(name string) bool { return isRun(name) && !slices.Contains(names, name) })
}

// save returns the same run, read from its new file.
func (r *run) save(ctx context.Context, dir string) (*run, error) {
	f, err := createScratch(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, r.name())
	if err = errors.Join(r.content.writeTo(ctx, f), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(f.Name()))
	}
	saved, err := openContent(path)
	return &run{heading: r.heading, content: saved, saved: true}, err
}

func (c *content) writeTo(ctx context.Context, f *os.File) error {
	var buffer []byte
	for out, at := durable.NewTrickle(f, diskshare.Awaited), int64(0); at < c.size(); at += heldBytes {
		piece, err := c.read(at, int(min(heldBytes, c.size()-at)), &buffer)
		if err == nil {
			_, err = out.Write(piece)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return f.Sync()
}

func isRun(name string) bool { return strings.HasSuffix(name, runSuffix) }

// Discard removes the files of the index in a directory, so that the next start rebuilds it. An open index goes on working.
func Discard(dir string) error { return remove(dir, isRun) }

func remove(dir string, doomed func(name string) bool) error {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, f := range files {
		if doomed(f.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, f.Name())))
		}
	}
	return err
}

// chain returns the spans of the runs that make up the index in a directory.
func chain(dir string) (spans []span, _ error) {
	files, err := os.ReadDir(dir)
	widest := map[uint64]uint64{}
	for _, f := range files {
		var s span
		if _, err := fmt.Sscanf(f.Name(), runFormat, &s.first, &s.last); err == nil && s.name() == f.Name() && f.Type().IsRegular() {
			widest[s.first] = max(widest[s.first], s.last)
		}
	}
	for first := uint64(1); widest[first] >= first; first = widest[first] + 1 {
		spans = append(spans, span{first, widest[first]})
	}
	return spans, err
}

// Link gives another directory the same index, for the same database. The files never change, so they are shared.
func Link(from, to string) error {
	spans, err := chain(from)
	if len(spans) == 0 {
		return nil
	} else if err == nil {
		err = os.Mkdir(to, 0o700)
	}
	for _, s := range spans {
		if err == nil {
			err = os.Link(filepath.Join(from, s.name()), filepath.Join(to, s.name()))
		}
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(to))
	}
	return durable.Sync(to)
}

// Exists reports whether a directory has an index, which may yet turn out not to fit its database.
func Exists(dir string) bool {
	spans, _ := chain(dir)
	return len(spans) > 0
}

func openRun(dir string, of span) (*run, error) {
	c, err := openContent(filepath.Join(dir, of.name()))
	if err != nil {
		return nil, err
	}
	r := &run{content: c, saved: true}
	r.heading, err = readHeading(c)
	switch {
	case err != nil:
	case r.span != of:
		err = fmt.Errorf("%w: a file has the name of another", ErrDamaged)
	case c.file == nil: // it has been read anyway
		err = r.check(func(int) error { return nil })
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return r, nil
}

// Dir is where the index is saved.
func (x *Index) Dir() string { return x.dir }
