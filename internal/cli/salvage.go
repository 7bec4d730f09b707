package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(salvageCommand) }

func salvageCommand(g *globals) *cobra.Command {
	var only string
	var list bool
	cmd := &cobra.Command{
		Use:   "salvage CLUSTER",
		Short: "Export the writes that an override lost, from volumes that have come back",
		Long: "Print the writes that an override lost, in their order, as one JSON object a line. They come from\n" +
			"the freshest of the volumes and mirrors that it gave up on and that are in reach now. For a cluster\n" +
			"that is blocked with no volume left, they are all that its mirrors hold. It also prints those\n" +
			"that a recovery missed because a mirror was away, which ends that incident. The cluster itself is\n" +
			"not changed: what to put back is the tenant's choice.",
		Example: "  requorum salvage billing > lost.jsonl\n  requorum salvage billing --list",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			name := fleet.ClusterName(args[0])
			kept, err := access.Change(cmd.Context(), client, api.ListKept, name)
			if err != nil {
				return err
			}
			if list {
				return g.print(cmd, kept, func(w io.Writer) { printKept(w, name, kept) })
			}
			if len(kept) == 0 {
				return g.try(fleet.Refuse(fleet.NotFound, "no override has given up on a volume of %s", name), "overrides")
			}
			chosen := slices.DeleteFunc(slices.Clone(kept), func(k api.KeptVolume) bool { return only != "" && string(k.Volume) != only })
			if len(chosen) == 0 {
				return g.try(fleet.Refuse(fleet.NotFound, "%q is not a kept volume of %s", only, name), "salvage %s --list", name)
			}
			if err := salvage(cmd, client, name, chosen, kept); err != nil {
				return g.try(err, "salvage %s --list", name)
			}
			return nil
		}),
	}
	cmd.Flags().BoolVar(&list, "list", false, "list the kept volumes, and export nothing")
	cmd.Flags().StringVar(&only, "volume", "", "read this `VOLUME`, not the freshest")
	cmd.MarkFlagsMutuallyExclusive("list", "volume")
	return cmd
}

// salvage exports the freshest log that each override gave up on, which holds every committed entry that
// the others do. A mirror may lack the older ones, so the freshest volume and earlier mirrors come before it.
// It reads only the chosen ones, and judges the result by all that were kept.
func salvage(cmd *cobra.Command, client *access.Client, name fleet.ClusterName, chosen, kept []api.KeptVolume) (incomplete error) {
	var overrides []fleet.Generation
	for _, k := range chosen {
		overrides = append(overrides, k.Override)
		if k.Problem != nil && !beginsLate(k) {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s may hold writes that can't be read now (%s).\n", keptName(k), oneLine(k.Problem.Error()))
		}
	}
	slices.Sort(overrides)
	for _, override := range slices.Compact(overrides) {
		given := givenUpBy(override, chosen)
		v, m := freshestKept(given, false), freshestKept(given, true)
		if v.Last != (fleet.Position{}) {
			lines, err := access.Stream(cmd.Context(), client, api.Salvage, v.Volume)
			gap, err := export(cmd, v, lines, err)
			if err != nil {
				return err
			}
			incomplete = errors.Join(incomplete, inexact(v, gap))
		}
		var mirrors []api.KeptVolume
		after := v.Holds
		if m.Last != (fleet.Position{}) {
			mirrors = leadingUpTo(m, given, later(after, m.Stored))
			m = asOne(mirrors)
		}
		if override == 0 && len(mirrors) > 0 {
			incomplete = errors.Join(incomplete, gapsBefore(mirrors))
		}
		for _, k := range mirrors {
			if k.Last.Compare(after) <= 0 {
				continue
			}
			lines, err := access.Stream(cmd.Context(), client, api.SalvageMirror, api.SalvageMirrorRequest{Cluster: name, Mirror: k.Mirror, After: after})
			gap, err := export(cmd, k, lines, err)
			if err != nil {
				return err
			}
			incomplete, after = errors.Join(incomplete, inexact(k, gap)), k.Last
		}
		incomplete = errors.Join(incomplete, disputed(given), leftInStore(name, given))
		if short := shortfall(givenUpBy(override, kept), v, m); short != nil {
			incomplete = errors.Join(incomplete, short, salvageRemnants(cmd, client, given, later(v.Holds, m.Last)))
		}
	}
	return incomplete
}

func later(a, b fleet.Position) fleet.Position {
	return slices.MaxFunc([]fleet.Position{a, b}, fleet.Position.Compare)
}

// beginsLate reports whether a mirror's only problem is that it begins after the history that was kept.
func beginsLate(k api.KeptVolume) bool {
	return k.Mirror != "" && k.Problem != nil && k.Problem.Reason == fleet.Behind
}

// leadingUpTo returns a mirror, after those that reach back from it towards an entry that a volume or the store has.
func leadingUpTo(last api.KeptVolume, given []api.KeptVolume, covered fleet.Position) []api.KeptVolume {
	earlier := slices.DeleteFunc(slices.Clone(given), func(k api.KeptVolume) bool {
		return k.Mirror == "" || k.From.Compare(last.From) >= 0 || k.Last.Compare(covered) <= 0
	})
	meetsKept := last.Override != 0 && last.Problem == nil
	if len(earlier) == 0 || meetsKept || last.From.Compare(covered) <= 0 {
		return []api.KeptVolume{last}
	}
	return append(leadingUpTo(freshestKept(earlier, true), given, covered), last)
}

// asOne returns the last of some mirrors, which are in their order, as if it began where those that join it do.
func asOne(mirrors []api.KeptVolume) api.KeptVolume {
	whole := mirrors[len(mirrors)-1]
	for _, k := range slices.Backward(mirrors[:len(mirrors)-1]) {
		if !beginsLate(whole) || k.Last.Compare(whole.From) < 0 {
			break
		}
		whole.From, whole.Problem = k.From, k.Problem
	}
	return whole
}

// gapsBefore names the entries that lie between the store and some mirrors, which are in their order.
func gapsBefore(mirrors []api.KeptVolume) (gaps error) {
	end := mirrors[0].Stored
	for _, k := range mirrors {
		if end.Compare(k.From) < 0 {
			gaps = errors.Join(gaps, fleet.Refuse(fleet.Behind, "any writes between entries %s and %s are in no backup or mirror that can be read", end, k.From))
		}
		end = k.Last
	}
	return gaps
}

// salvageRemnants goes on after an entry with what damaged logs have past their damage, and returns their gaps.
func salvageRemnants(cmd *cobra.Command, client *access.Client, given []api.KeptVolume, after fleet.Position) (gaps error) {
	for _, k := range given {
		if k.Mirror != "" || k.Problem == nil || k.Problem.Reason != fleet.Damaged {
			continue
		}
		lines, err := access.Stream(cmd.Context(), client, api.SalvageRemnants, api.RemnantsRequest{Volume: k.Volume, Override: k.Override, Source: k.Source, After: after})
		gap, err := export(cmd, k, lines, err)
		if err != nil {
			gap = etcddir.Gap{Gap: "its log could not be read past its damage: " + err.Error(), Last: after}
		}
		gaps, after = errors.Join(gaps, inexact(k, gap)), gap.Last
	}
	return gaps
}

// leftInStore says that an override gave up the store's history, whose writes no volume has, or is nil.
func leftInStore(name fleet.ClusterName, given []api.KeptVolume) error {
	if !slices.ContainsFunc(given, func(k api.KeptVolume) bool { return k.LeftInStore }) {
		return nil
	}
	return fleet.Refuse(fleet.Diverged, "the backup store had another history, whose writes are on no volume. "+
		"While `requorum backups %s` lists revisions from before generation %d, a restore of the last with --as and --accept-data-loss has them", name, given[0].Override)
}

// disputed says that no log shows what was lost with copies that applied it differently, or is nil.
func disputed(given []api.KeptVolume) error {
	var volumes []fleet.VolumeID
	for _, k := range given {
		if k.Disputed {
			volumes = append(volumes, k.Volume)
		}
	}
	if len(volumes) == 0 {
		return nil
	}
	return fleet.Refuse(fleet.Diverged, "the copies were in dispute, so the keys of %s may differ from generation %d's in writes that both logs have, "+
		"and those are not printed: to read such a volume, use `requorum rescue` on a copy of it", firstFew(volumes, len(volumes)), given[0].Override)
}

func inexact(k api.KeptVolume, gap etcddir.Gap) error {
	if gap.Gap == "" {
		return nil
	}
	return fleet.Refuse(fleet.Behind, "the export of %s is not exact: %s", keptName(k), gap.Gap)
}

func givenUpBy(override fleet.Generation, kept []api.KeptVolume) []api.KeptVolume {
	return slices.DeleteFunc(slices.Clone(kept), func(k api.KeptVolume) bool { return k.Override != override })
}

// freshestKept picks a volume, or a mirror, by how much it has of the history that was given up.
func freshestKept(given []api.KeptVolume, mirror bool) (best api.KeptVolume) {
	rank := func(k api.KeptVolume) (n int) {
		for i, good := range []bool{k.Last == k.Holds, k.Problem == nil, k.Last != fleet.Position{}} {
			if good {
				n += 1 << i
			}
		}
		return n
	}
	for _, k := range given {
		if k.Mirror != "" {
			k.Holds = k.Last
		}
		if (k.Mirror != "") == mirror && (best.Volume == "" || cmp.Or(k.Holds.Compare(best.Holds), cmp.Compare(rank(k), rank(best))) > 0) {
			best = k
		}
	}
	return best
}

// shortfall says why a volume and a mirror may lack some of what one override lost, or is nil.
func shortfall(given []api.KeptVolume, v, m api.KeptVolume) error {
	whole := v.Volume != "" && v.Problem == nil || m.Mirror != "" && m.Problem == nil && m.Last.Compare(v.Holds) >= 0
	joined := m.Problem == nil || m.Last.Compare(v.Holds) <= 0 || m.From.Index <= v.Holds.Index
	var needed []fleet.VolumeID
	for _, k := range given {
		if k.Needed {
			needed = append(needed, k.Volume)
		}
	}
	switch problem, override := cmp.Or(v.Problem, m.Problem), given[0].Override; {
	case !whole && override == 0:
		return problem
	case !whole:
		return fleet.Refuse(problem.Reason, "no volume that generation %d gave up on can be read in full", override)
	case !joined:
		return fleet.Refuse(fleet.Behind, "the writes between entries %s and %s are in no volume or mirror that can be read", v.Holds, m.From)
	case len(needed) > 0:
		return fleet.Refuse(fleet.OutOfReach, "writes after entry %s may be only on %s, which can't be read", v.Holds, firstFew(needed, len(needed)))
	}
	for _, other := range []api.KeptVolume{freshestKept(given, false), freshestKept(given, true)} {
		if other.Holds.Compare(v.Holds) > 0 && other.Holds.Compare(m.Last) > 0 {
			return fleet.Refuse(fleet.Behind, "%s was not read, and goes on to entry %s", keptName(other), other.Holds)
		}
	}
	return nil
}

// export prints the writes, and returns the gap that follows them, if any. Writes that may have been kept count as one.
func export(cmd *cobra.Command, k api.KeptVolume, lines io.ReadCloser, err error) (last etcddir.Gap, _ error) {
	if err != nil {
		return last, err
	}
	defer lines.Close()
	written, doubtful, in, out := 0, 0, bufio.NewReader(lines), bufio.NewWriter(cmd.OutOrStdout())
	for err == nil {
		var line []byte
		if line, err = in.ReadBytes('\n'); err == nil && bytes.HasPrefix(line, []byte(`{"gap":`)) {
			err = json.Unmarshal(line, &last)
		} else if err == nil {
			written++
			if bytes.Contains(line, []byte(`"mayBeKept":true`)) { // in a key or a value, the quotes would be escaped
				doubtful++
			}
			_, err = out.Write(line)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err := cmp.Or(err, out.Flush()); err != nil {
		return last, fmt.Errorf("the export of %s is incomplete: %w", keptName(k), err)
	}
	if doubtful > 0 {
		written -= doubtful
		doubt := fmt.Sprintf(`the cluster may have kept another proposal of %s marked "mayBeKept", so compare each with it first`, counted(doubtful, "write"))
		last.Gap = strings.TrimPrefix(last.Gap+"; "+doubt, "; ")
	}
	switch {
	case k.Override == 0:
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds %s.\n", keptName(k), counted(written, "write"))
	case k.Disputed:
		fmt.Fprintf(cmd.ErrOrStderr(), "%s has %s beyond the log that generation %d kept.\n", keptName(k), counted(written, "write"), k.Override)
	case doubtful > 0:
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds %s that generation %d lacks, and %d that it may lack.\n", keptName(k), counted(written, "write"), k.Override, doubtful)
	default:
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds %s that generation %d lacks.\n", keptName(k), counted(written, "write"), k.Override)
	}
	return last, nil
}

func keptName(k api.KeptVolume) string {
	if k.Mirror != "" {
		return "the mirror of " + string(k.Volume)
	}
	return string(k.Volume)
}

func printKept(w io.Writer, name fleet.ClusterName, kept []api.KeptVolume) {
	if len(kept) == 0 {
		fmt.Fprintf(w, "No override has given up on a volume of %s.\n", name)
		return
	}
	table := newColumns(w, "VOLUME", "GIVEN UP BY GENERATION", "MACHINE", "LAST ENTRY", "PROBLEM")
	for _, k := range kept {
		table.row(keptName(k), orDash(k.Override), orDash(cmp.Or(k.Uploaded, string(k.Machine))), orDash(k.Last), orDash(k.Problem))
	}
	table.flush()
}
