package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/console"
)

func init() { register(consoleCommand) }

func consoleCommand(g *globals) *cobra.Command {
	var port uint16
	cmd := &cobra.Command{
		Use: "console", Short: "Serve a read-only web page of the fleet on this machine",
		Long: "Serve a live map of the fleet, its progress and each cluster's evidence, until interrupted. It listens\n" +
			"on 127.0.0.1 only, uses the viewer's credentials, and makes a new login token each time.",
		Example: "  requorum console\n  ssh -L 8400:127.0.0.1:8400 bastion requorum console --port 8400",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
			if err != nil {
				return err
			}
			token := rand.Text()
			url := fmt.Sprintf("http://%s/#token=%s", listener.Addr(), token)
			server := &http.Server{Handler: console.Handler(client, token), ReadHeaderTimeout: 10 * time.Second}
			defer context.AfterFunc(cmd.Context(), func() { _ = server.Close() })()
			err = g.print(cmd, map[string]string{"url": url, "token": token}, func(w io.Writer) { fmt.Fprintf(w, "Open %s\nPress Ctrl-C to stop.\n", url) })
			if err == nil {
				err = server.Serve(listener)
			}
			if errors.Is(err, http.ErrServerClosed) {
				return nil
			}
			return err
		}),
	}
	cmd.Flags().Uint16Var(&port, "port", 0, "the `PORT` to listen on (default: a free one)")
	return cmd
}
