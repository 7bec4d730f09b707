package volume

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// An heir's volume keeps the certificate of the generation that it began, for an operator that never got its answer (rule 23).

const certificateFile, certificateVersion = "certificate.json", 2

// certificateEnvelope names the generation, so that no later one is taken to have that certificate.
func certificateEnvelope(of fleet.Identity) durable.Envelope {
	return durable.Envelope{Version: certificateVersion, Owner: fmt.Sprint(of.UID, "/", of.Volume, "/", of.Generation())}
}

// WriteCertificate syncs the file and its name at once. If either is lost, the log has no entry of the generation yet.
func WriteCertificate(dir string, of fleet.Identity, c fleet.Certificate) error {
	text, err := certificateEnvelope(of).Wrap(c)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, certificateFile)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.Go(func() error { return durable.Sync(path) })
	syncs.Go(func() error { return durable.Sync(dir) })
	return syncs.Wait()
}

// ReadCertificate returns nil unless the volume has a sound one of that identity's generation.
func ReadCertificate(dir string, of fleet.Identity) (c *fleet.Certificate) {
	text, err := os.ReadFile(filepath.Join(dir, certificateFile))
	if err != nil || certificateEnvelope(of).Open(text, &c) != nil {
		return nil
	}
	return c
}
