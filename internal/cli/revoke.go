package cli

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func init() { register(revokeCommand) }

func revokeCommand(g *globals) *cobra.Command {
	var certificate string
	var withClients bool
	cmd := &cobra.Command{
		Use: "revoke (ROLE/NAME [--with-clients] | --certificate FILE)", Short: "Shut a person, a gateway or a cluster's client out, for good",
		Long: "Refuse every certificate of admin/NAME, provisioner/NAME, viewer/NAME or platform/NAME,\nwith such an admin's tokens and viewer's certificate.\n" +
			"The name can't be used again. Or refuse a client's certificate, and every other for the same key: `requorum env`\n" +
			"then makes a new key. Every part in reach refuses at once, and the rest when they next hear from an operator.\n\n" +
			"If an admin has fetched clients' certificates that still work, it revokes the admin, lists those clusters and exits 3.\n" +
			"Give their clients new certificates, and run it again with --with-clients.",
		Example: "  requorum revoke admin/dana\n  requorum revoke --certificate tls.crt",
		Args:    cobra.MaximumNArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) (err error) {
			var id pki.Identity
			var next string
			switch {
			case (len(args) == 0) == (certificate == ""):
				return fleet.Refuse(fleet.Invalid, "give either ROLE/NAME or --certificate")
			case len(args) == 0:
				if id, err = tenantKeyIn(certificate); err != nil {
					return err
				}
				next = " Members in reach cut its clients off within a second. Others that have that key need a new one from `requorum env`."
			default:
				role, name, _ := strings.Cut(args[0], "/")
				id = pki.Identity{Role: pki.Role(role), Name: name}
			}
			var cut api.CutOff
			switch {
			case withClients && id.Role != pki.Admin:
				return fleet.Refuse(fleet.Invalid, "--with-clients is for admin/NAME, since only an admin can fetch a client's certificate")
			case withClients:
				cut, err = access.Change(cmd.Context(), client, api.RevokeWithClients, id.Name)
			default:
				cut.Revoked, err = access.Change(cmd.Context(), client, api.Revoke, id)
			}
			if err != nil {
				return err
			} else if id.Role == pki.Admin {
				next = aboutClients(cut)
			}
			if callers, err := access.Read(cmd.Context(), client, api.ListCallers, rpc.None{}); err == nil && id.Role != pki.Key {
				fmt.Fprint(cmd.ErrOrStderr(), doubtAbout(id, callers))
			}
			return g.print(cmd, cut.Revoked, func(w io.Writer) { fmt.Fprintf(w, "Revoked %s.%s\n", oneLine(id.String()), next) })
		}),
	}
	cmd.Flags().StringVar(&certificate, "certificate", "", "a client's certificate, as a PEM `FILE`")
	cmd.Flags().BoolVar(&withClients, "with-clients", false, "also cut off every client whose certificate that admin fetched")
	return cmd
}

// aboutClients says what has become of the certificates that a revoked admin fetched.
func aboutClients(cut api.CutOff) string {
	const earlier = " Any client's certificate that they fetched before release 0.1 works until it ends, or is revoked with --certificate."
	if cut.Any() {
		return fmt.Sprintf(" The clients' certificates that they fetched are refused, for %s. Those clients need new ones from `requorum env`.%s", cut.Whose(), earlier)
	}
	return earlier
}

func tenantKeyIn(path string) (none pki.Identity, _ error) {
	const maxBytes = 1 << 20
	f, err := os.Open(path)
	if err != nil {
		return none, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxBytes))
	if err != nil {
		return none, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	// The file may have the key or the authority too, in any order.
	for block, rest := pem.Decode([]byte(strings.TrimPrefix(string(text), "\ufeff"))); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			if id, _ := pki.IdentityOf(cert); id.Role == pki.Tenant || pki.IsTenantsOwn(cert) && !cert.IsCA {
				return pki.KeyOf(cert.RawSubjectPublicKeyInfo), nil
			}
		}
	}
	return none, fleet.Refuse(fleet.Invalid, "%s holds no certificate of a cluster's client, from `requorum env` or from the tenant's own authority", path)
}

// doubtAbout warns of a name that may be a slip. Credentials are issued offline, so nothing proves that nobody has it.
func doubtAbout(id pki.Identity, callers []pki.Identity) string {
	distance := func(other pki.Identity) int {
		return levenshtein.ComputeDistance(strings.ToLower(id.Name), strings.ToLower(other.Name))
	}
	callers = slices.DeleteFunc(callers, func(other pki.Identity) bool { return other.Role == pki.Agent })
	if len(callers) == 0 || slices.ContainsFunc(callers, func(other pki.Identity) bool { return other.Role == id.Role && distance(other) == 0 }) {
		return ""
	}
	nearest := slices.MinFunc(callers, func(a, b pki.Identity) int { return distance(a) - distance(b) })
	return fmt.Sprintf("Check the name: nobody has called as %s lately. The nearest who has is %s.\n", oneLine(id.String()), oneLine(nearest.String()))
}
