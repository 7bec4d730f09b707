package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/coreos/go-semver/semver"
	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func adoptExportCommand(g *globals) *cobra.Command {
	var version string
	cmd := &cobra.Command{
		Use: "export CLUSTER FILE --for VERSION", Short: "Save a snapshot that an earlier etcd can restore",
		Long:    "Save a cluster's keys, revisions, leases and users as a snapshot for stock etcd 3.5, 3.6 or 3.7.\nStop its writers first, since the snapshot lacks every later write.",
		Example: "  requorum adopt export shop shop.db --for 3.5",
		Args:    cobra.ExactArgs(2),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			name, path := fleet.ClusterName(args[0]), args[1]
			if !slices.Contains([]string{"3.5", "3.6", "3.7"}, version) {
				return fleet.Refuse(fleet.Invalid, "--for takes 3.5, 3.6 or 3.7, not %.20q", version)
			} else if _, err := os.Lstat(path); err == nil {
				return fleet.Refuse(fleet.Invalid, "%s exists", path)
			}
			root, forget, err := client.Root(cmd.Context(), name)
			if err != nil {
				return err
			}
			defer forget()
			config, err := root.Answering(cmd.Context())
			if err != nil {
				return err
			}
			if _, err := access.Read(cmd.Context(), client, api.NoteExport, name); err != nil && !errors.Is(err, rpc.ErrNoSuchCall) { // release 0.1 lists none
				return err
			}
			saved := path + ".saved"
			defer os.Remove(saved)
			if _, err := snapshot.SaveWithVersion(cmd.Context(), zap.NewNop(), config, saved); err != nil {
				return err
			}
			c, err := etcddir.OpenSnapshot(saved, false)
			if err != nil {
				return err
			}
			if err := c.MakeStock(path, *semver.New(version + ".0")); err != nil {
				return errors.Join(err, os.Remove(path))
			}
			return g.print(cmd, map[string]fleet.Revision{"revision": c.Disk.Revision}, func(w io.Writer) {
				fmt.Fprintf(w, "Saved %s at revision %d. With etcd %s's own tool, on each new member: etcdutl snapshot restore %s\n", name, c.Disk.Revision, version, shellWord(path))
			})
		}),
	}
	cmd.Flags().StringVar(&version, "for", "", "the `VERSION` of etcd: 3.5, 3.6 or 3.7")
	_ = cmd.MarkFlagRequired("for") // fails only for a flag that does not exist
	return cmd
}
