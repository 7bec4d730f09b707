package volume

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"requorum/internal/core/fleet"
)

// formatVersion is the newest manifest format that this program knows. Formats 1 and 2 are laid out
// alike. A program that knows only 1 would call a manifest with a field of a later day damaged.
const formatVersion = 2

// stored is a manifest on disk. The checksum keeps one flipped digit from lifting a seal. It covers
// the text between the version and itself, less white space, so it holds whichever fields a reader knows.
type stored struct {
	Version int `json:"version"`
	Manifest
	Checksum uint32 `json:"checksum"`
}

// Encode returns the manifest's file.
func (m Manifest) Encode() []byte {
	fields, _ := json.Marshal(m) // strings and numbers always encode
	text, _ := json.Marshal(stored{formatVersion, m, crc32.ChecksumIEEE(fields)})
	return append(text, '\n')
}

// Parse reads a manifest's file. One of a newer format is Unchecked, since it may well be sound. So is
// one with a field that this program does not know: it could be a promise, and would be lost at the next write.
func Parse(text []byte) (Manifest, *fleet.Refusal) {
	if len(text) > maxManifestBytes {
		return Manifest{}, fleet.Refuse(fleet.Damaged, "the manifest is longer than %d bytes", maxManifestBytes)
	}
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	var s stored
	err := json.Unmarshal(text, &s)
	switch {
	case s.Version > formatVersion:
		return Manifest{}, fleet.Refuse(fleet.Unchecked, "the manifest has format %d, and this program reads up to %d: upgrade it", s.Version, formatVersion)
	case err != nil:
		return Manifest{}, fleet.Refuse(fleet.Damaged, "the manifest is not valid: %v", err)
	case s.Version < 1 || !s.matches(text):
		return Manifest{}, fleet.Refuse(fleet.Damaged, "the manifest does not match its checksum")
	}
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	if err := strict.Decode(new(stored)); err != nil {
		return Manifest{}, fleet.Refuse(fleet.Unchecked, "a newer program wrote the manifest (%v): upgrade this one", err)
	}
	return s.Manifest, nil
}

// matches reports whether the text that s was read from has s's checksum.
func (s stored) matches(text []byte) bool {
	var compact bytes.Buffer
	_ = json.Compact(&compact, text) // it has been parsed
	fields, headed := bytes.CutPrefix(compact.Bytes(), fmt.Appendf(nil, `{"version":%d,`, s.Version))
	fields, ended := bytes.CutSuffix(fields, fmt.Appendf(nil, `,"checksum":%d}`, s.Checksum))
	return headed && ended && crc32.ChecksumIEEE(fmt.Appendf(nil, "{%s}", fields)) == s.Checksum
}
