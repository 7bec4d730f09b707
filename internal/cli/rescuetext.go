package cli

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"

	"requorum/internal/cli/rescue"
	"requorum/internal/core/fleet"
)

// stockQuota is etcd's default --quota-backend-bytes.
const stockQuota = 2 << 30

func printRescueReport(w io.Writer, r rescue.Report) {
	table := newColumns(w, "DIRECTORY", "MEMBER", "LAST", "COMMIT", "COUNTS", "REASON")
	for _, v := range r.Volumes {
		if v.Found != "" {
			v.Reason += " (read at " + v.Found + ")"
		}
		table.row(v.Path, orDash(v.Member), orDash(v.Last), orDash(v.Commit), map[bool]string{true: "yes", false: "no"}[v.Counts], v.Reason)
	}
	table.flush()
	if r.Verdict == rescue.Safe {
		fmt.Fprintf(w, "\nSafe: %s.\n", oneLine(r.Why))
	} else {
		fmt.Fprintf(w, "\nBlocked: %s.\n", oneLine(r.Why))
	}
	if r.Verdict != rescue.Safe && r.Source != "" {
		fmt.Fprintf(w, "Accepting loss uses %s. It keeps every write up to entry %d and revision %d, and loses %s or more.\n",
			oneLine(r.Source), r.GuaranteedIndex, r.GuaranteedRevision, counted(r.LostEntries, "committed entry"))
	}
	printAlarms(w, r.Alarms)
	fmt.Fprintf(w, "\nNot checked:\n  - %s\n", strings.Join(r.NotChecked, "\n  - "))
}

func printAlarms(w io.Writer, alarms []rescue.Alarm) {
	for i, a := range alarms {
		if !slices.ContainsFunc(alarms[:i], func(b rescue.Alarm) bool { return a.Kind == b.Kind }) {
			fmt.Fprintf(w, "The old cluster had a %s alarm, which its successor does not inherit.\n", a.Kind)
		}
	}
}

func printSeals(w io.Writer, r rescue.Report) {
	if len(r.Sealed) > 0 {
		fmt.Fprintf(w, "\nSealed: %s. If any is a copy, keep its original from starting.\n", oneLine(strings.Join(r.Sealed, ", ")))
	}
	if len(r.NotSealed) > 0 {
		fmt.Fprintln(w, "\nNOT sealed. Keep these from starting, since a majority of the old members would take writes too:")
	}
	for _, line := range r.NotSealed {
		fmt.Fprintf(w, "  - %s\n", oneLine(line))
	}
}

// adviseBlocked adds the next command to a refusal for want of evidence.
func adviseBlocked(err error, r rescue.Report, req rescue.Request) error {
	if fleet.ReasonOf(err) != fleet.OutOfReach {
		return err
	}
	next := "requorum inspect with every stopped member's directory"
	switch {
	case r.Conflict:
		next = "requorum inspect again, without the directories that you don't want"
	case r.LogMissing:
		next += ", and --wal-dir DIR=WAL for each log that is kept apart"
	case r.Source != "" && !r.LossRefused:
		next += ". If no more is left: " + rescueLine(req, r) + " --accept-data-loss --reason 'no more is left'"
	}
	return advisedError{err, next}
}

// rescueLine returns a command that runs as printed. The new member takes over the source's name
// and address, unless the request has others.
func rescueLine(req rescue.Request, r rescue.Report) string {
	words := []string{"requorum", "rescue"}
	for _, dir := range req.Dirs {
		words = append(words, asArgument(dir))
		if req.WALDirs[dir] != "" {
			words = append(words, "--wal-dir", asArgument(dir)+"="+req.WALDirs[dir])
		}
	}
	for n := 1; req.Out == ""; n++ {
		name := strings.TrimSuffix(fmt.Sprint("rescued-", n), "-1")
		if _, err := os.Lstat(name); err != nil {
			req.Out = name
		}
	}
	return shellWords(append(words, "--out", req.Out, "--name", cmp.Or(req.Name, r.Name, "default"), "--peer-url", cmp.Or(req.PeerURL, r.PeerURL, "http://localhost:2380")))
}

// asArgument keeps a path from being read as a flag.
func asArgument(path string) string {
	if strings.HasPrefix(path, "-") {
		return "./" + path
	}
	return path
}

// etcdLine returns the command that starts a rescued directory.
func etcdLine(req rescue.Request, r rescue.Report) string {
	listen, _ := url.Parse(req.PeerURL) // the rescue has checked it
	if host := listen.Hostname(); strings.HasPrefix(listen.Scheme, "http") && host != "localhost" && net.ParseIP(host) == nil {
		listen.Host = net.JoinHostPort("0.0.0.0", listen.Port()) // etcd listens on no other name
	}
	words := []string{"etcd", "--data-dir", req.Out, "--name", req.Name, "--initial-advertise-peer-urls", req.PeerURL, "--listen-peer-urls", listen.String()}
	if r.Bytes > stockQuota/2 {
		words = append(words, "--quota-backend-bytes", fmt.Sprint(2*r.Bytes))
	}
	if listen.Scheme == "https" || listen.Scheme == "unixs" {
		return shellWords(words) + ` --peer-cert-file "${PEER_CERT:?}" --peer-key-file "${PEER_KEY:?}" --peer-trusted-ca-file "${PEER_CA:?}" --peer-client-cert-auth`
	}
	return shellWords(words)
}

func shellWords(words []string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = shellWord(word)
	}
	return strings.Join(quoted, " ")
}
