package volume

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
)

// A manifest is written with two syncs in series: one for the text, in a spare file, and one for the exchange of names.
// A member that expects a recovery knows the next two texts, so it syncs them beforehand. Nothing ever reads those files
// as a manifest, so a text that is prepared in vain does no harm.

// Change is a change of the manifest that can be prepared.
type Change int

// The changes of a hot recovery.
const (
	ForFreeze Change = iota
	ForCarry
)

var preparedNames = [...]string{ForFreeze: ".manifest.freeze", ForCarry: ".manifest.carry"}

// Prepare makes a later Update to that very manifest take one sync. It is safe for concurrent use with Update.
func (l *Lock) Prepare(change Change, m Manifest) error {
	l.updating.Lock()
	defer l.updating.Unlock()
	text := m.Encode()
	if bytes.Equal(l.prepared[change], text) {
		return nil
	}
	l.prepared[change] = nil
	if err := l.Attached(); err != nil {
		return err
	}
	if err := errors.Join(overwrite(filepath.Join(l.dir, preparedNames[change]), text), l.Attached()); err != nil {
		return err
	}
	l.prepared[change] = text
	return nil
}

// takePrepared returns the file in which a text has been synced, if it is still there. The caller exchanges it for the manifest.
func (l *Lock) takePrepared(text []byte) (path string, found bool) {
	for change, prepared := range l.prepared {
		if bytes.Equal(prepared, text) {
			l.prepared[change], path = nil, filepath.Join(l.dir, preparedNames[change])
			there, err := os.ReadFile(path)
			return path, err == nil && bytes.Equal(there, text)
		}
	}
	return "", false
}
