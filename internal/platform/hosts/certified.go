package hosts

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// certifiedRow has when a machine's newest certificate ends. One whose certificate has run out can't say so itself.
const certifiedRow = "certified/"

// NoteSigned takes a certificate that this operator has just given out.
func (d *Driver) NoteSigned(signed pki.Signed) {
	if cert, id, err := pki.ReadCertificate(signed.Cert); err == nil && id.Role == pki.Agent {
		d.noteCertified(fleet.MachineID(id.Name), cert.NotAfter)
	}
}

func (d *Driver) noteCertified(id fleet.MachineID, until time.Time) {
	d.seen.Lock()
	defer d.seen.Unlock()
	if until.After(d.certified[id]) {
		d.certified[id] = until
	}
}

// certifiedUntil returns the later of a recorded end and any that this operator has seen.
func (d *Driver) certifiedUntil(id fleet.MachineID, recorded time.Time) time.Time {
	d.seen.Lock()
	defer d.seen.Unlock()
	if seen := d.certified[id]; seen.After(recorded) {
		return seen
	}
	return recorded
}

// shareCertified puts the ends that this operator has seen on record.
func (d *Driver) shareCertified(ctx context.Context) error {
	for id, recorded := range d.times(certifiedRow) {
		if until := d.certifiedUntil(id, recorded.value); until.After(recorded.value) {
			if err := d.put(ctx, certifiedRow+string(id), recorded.version, until.UTC()); fleet.ReasonOf(err) == fleet.Mismatch {
				return nil // another operator is at it
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// Expired lists the silent machines whose last known certificates have run out. It needs no ledger.
func (d *Driver) Expired() (all []fleet.MachineID) {
	for id, recorded := range d.times(certifiedRow) {
		if until := d.certifiedUntil(id, recorded.value); !until.IsZero() && time.Now().After(until) && !d.machine(id).value.Removed && !d.answers(id) {
			all = append(all, id)
		}
	}
	slices.Sort(all)
	return all
}
