package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func init() { register(credentialsCommand) }

// personName takes 2 MB to compile, which every member and agent would otherwise pay for.
const personName = `^[\pL\pN][\pL\pN\pM._@+-]{0,47}$`

func credentialsCommand(g *globals) *cobra.Command {
	var authorityDir, out, role string
	cmd := &cobra.Command{
		Use: "credentials NAME --out DIR [--role viewer|provisioner|admin]", Short: "Give a person credentials in their own name",
		Long: "Write a directory that its holder passes as --dir. A viewer can read. A provisioner can also\n" +
			"create, change and delete clusters, and can open none. An admin can change everything\n" +
			"and open any tenant's cluster, and overrides are recorded under NAME. This needs the authority's key:\n" +
			"an admin's certificate is not enough, so one admin can't act in another's name.",
		Example: "  requorum credentials dana --role admin --out dana && requorum status --dir dana\n  requorum credentials prometheus --out scraper",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id := pki.Identity{Role: pki.Role(role), Name: args[0]}
			if !id.Role.Among(pki.Viewer, pki.Admin) {
				return fleet.Refuse(fleet.Invalid, "--role takes viewer, provisioner or admin, not %q", role)
			}
			if !regexp.MustCompile(personName).MatchString(id.Name) {
				return fleet.Refuse(fleet.Invalid, "%.80q is not a name: use up to 48 letters, digits and . _ @ + -", id.Name)
			}
			if entries, _ := os.ReadDir(out); len(entries) > 0 {
				return fleet.Refuse(fleet.Invalid, "%s is not empty, and whoever is given it would get what it holds", out)
			}
			if authorityDir == "" {
				authorityDir = layout.Resolve(g.dir).Authority()
			}
			files, err := access.Grant(g.dir, out, authorityDir, id)
			if err != nil {
				return err
			}
			if denial := deniedAt(cmd.Context(), out); denial != nil {
				return errors.Join(fleet.Refuse(fleet.Duplicate, "the operators refuse those credentials, so give another name, or an authority that has not been retired: %v", denial), os.RemoveAll(filepath.Join(out, "access")))
			}
			reply := map[string]string{"identity": id.String(), "dir": out, "cacert": files.CA(), "cert": files.Cert(), "key": files.Key()}
			return g.print(cmd, reply, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote credentials for %s, which renew themselves while they are used.\n", id)
				if id.Role.RenewsForAYear() {
					fmt.Fprintln(w, "They end in a year all the same, so issue them again before then.")
				}
				fmt.Fprintf(w, "Use them with: requorum status --dir %s\n", shellWord(out))
			})
		},
	}
	cmd.Flags().StringVar(&role, "role", string(pki.Viewer), "viewer, provisioner or admin")
	cmd.Flags().StringVar(&out, "out", "", "the new `DIR`")
	cmd.Flags().StringVar(&authorityDir, "authority", "", "the `DIR` of the fleet's certificate authority (default: a local fleet's)")
	_ = cmd.MarkFlagRequired("out")
	return cmd
}

// deniedAt returns the operators' refusal of the credentials in a directory. It is nil if none answers, since
// credentials can be made while the fleet is down.
func deniedAt(ctx context.Context, dir string) *fleet.Refusal {
	client, err := access.Open(dir)
	if err == nil {
		defer client.Close()
		_, err = access.Read(ctx, client, api.Ping, rpc.None{})
	}
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok && refusal.Reason == fleet.Denied {
		return refusal
	}
	return nil
}
