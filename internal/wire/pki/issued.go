package pki

import (
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
)

// IssuedLog, in an authority's directory, lists the certificates that commands made with its key. Those
// that an operator signs are in that operator's log.
func (d Dir) IssuedLog() string { return filepath.Join(string(d), "issued.log") }

// AskedBy returns the authority, noting who asked for each certificate that it signs.
func (a *Authority) AskedBy(caller Identity) *Authority {
	noting := *a
	noting.asker = caller
	return &noting
}

func (a *Authority) note(log *slog.Logger, cert *x509.Certificate) {
	if a.asker.Role != "" {
		log = log.With("by", a.asker.String())
	}
	log.Info("issued a certificate", "to", cert.URIs[0].String(), "hosts", HostsOf(cert), "serial", cert.SerialNumber.Text(16), "expires", cert.NotAfter)
}

// openLog gives the process's own log if the directory can't be written, as a mounted secret can't.
func (a *Authority) openLog() (log *slog.Logger, done func()) {
	f, err := os.OpenFile(a.dir.IssuedLog(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return slog.Default(), func() {}
	}
	return slog.New(slog.NewJSONHandler(f, nil)), func() { _ = f.Close() } // each line is one unbuffered write
}
