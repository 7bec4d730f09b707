package plan

// inherited waits for a person. The record has no volume, so its deletion needs no fence.
func (p *planner) inherited() {
	c := p.Cluster
	if c.Deleting {
		p.out.Verdict, p.out.Forget = Repair, true
		p.conclude("The cluster is being taken off the list. Its backups stay as they are.")
		return
	}
	p.out.Verdict, p.out.Block = Blocked, c.Blocked
	p.conclude("The cluster is blocked: only the backup store has it, from another fleet. It waits to be restored. For an empty cluster instead, delete this one, which leaves those backups alone, and apply it again.")
}
