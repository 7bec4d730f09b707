package keeper

import (
	"crypto/sha3"
	"crypto/subtle"
	"slices"

	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

// A sector of zeros in the last frame is taken for one that was never written. So a save is masked
// on disk, or the zeros of a tenant's value would make any damage beside them pass for a torn write.

// pad has no byte that is zero.
var pad = func() []byte {
	bytes := sha3.SumSHAKE128([]byte("mirror"), 4096)
	for i := range bytes {
		bytes[i] |= 0x80
	}
	return bytes
}()

// masked returns a copy of a frame with its payload masked, or unmasked if it was masked. The header stays as it is.
func masked(frame saves.Frame) saves.Frame {
	frame = slices.Clone(frame)
	for part := range slices.Chunk(frame.Payload(), len(pad)) {
		subtle.XORBytes(part, part, pad)
	}
	return frame
}

// toDisk returns a save's frame as it is stored, with the checksum of what is stored.
func (f *files) toDisk(frame saves.Frame) saves.Frame { return f.salt.Wrap(masked(frame).Payload()) }

// fromDisk decodes a stored frame whose checksums have been checked.
func fromDisk(frame saves.Frame) (mirror.Save, error) { return masked(frame).Save() }
