package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/cli/console"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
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
			listener, err := kernel.Listen(fmt.Sprintf("127.0.0.1:%d", port))
			if err != nil {
				return err
			}
			client.Steady()
			token := rand.Text()
			url := fmt.Sprintf("http://%s/#token=%s", listener.Addr(), token)
			server := &http.Server{Handler: console.Handler(consoleView{g, client, newPastOutages()}, token), ReadHeaderTimeout: 10 * time.Second}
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

// consoleView gives the page the words of `status`, `explain` and `plan`, so that it can't disagree with them.
type consoleView struct {
	g      *globals
	client *access.Client
	past   *pastOutages
}

func (v consoleView) Status(ctx context.Context) (any, error) {
	status, err := v.client.Status(ctx, api.StatusRequest{Detail: true})
	var banner strings.Builder
	v.g.showBanner(&banner, status)
	return struct {
		api.Status
		Banner     string  `json:"banner"`
		TimeLeft   string  `json:"timeLeft"`
		LeftToCopy string  `json:"leftToCopy"`
		CopyRows   [][]any `json:"copyRows,omitempty"`
	}{status, banner.String(), timeLeft(status), leftToCopy(status), copyRows(status.Copies, 2*copiesShown)}, err
}

func (v consoleView) Cluster(ctx context.Context, name fleet.ClusterName) (any, error) {
	e, err := v.client.Explain(ctx, name)
	if err != nil {
		return nil, err
	}
	var words strings.Builder
	v.g.showConclusion(&words, e.Assessment)
	v.g.showSalvage(&words, e)
	view := struct {
		access.Explanation
		Words          string       `json:"words"`
		Options        []planOption `json:"options,omitempty"`
		Next           string       `json:"next,omitempty"`
		VolumeVerdicts []string     `json:"volumeVerdicts"`
		MirrorVerdicts []string     `json:"mirrorVerdicts"`
		CopyRows       [][]any      `json:"copyRows,omitempty"`
	}{Explanation: e, Words: words.String(), Options: planOf(e.Assessment, time.Now()).Options, CopyRows: copyRows(e.Copies, len(e.Copies))}
	if e.Block != nil && e.Record.Override == nil {
		view.Next = v.g.command("plan %s", name)
	}
	for _, volume := range e.Volumes {
		view.VolumeVerdicts = append(view.VolumeVerdicts, volumeVerdict(e.Assessment, volume))
	}
	for _, mirror := range e.Mirrors {
		view.MirrorVerdicts = append(view.MirrorVerdicts, mirrorVerdict(e.Assessment, mirror))
	}
	return view, nil
}
