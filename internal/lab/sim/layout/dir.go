package layout

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
)

// Format is the version of everything that the simulation stores.
const Format = 1

// Dir is one host's directory, as an absolute path with no symbolic links. A process belongs to the
// fleet whose Dir its command line names.
type Dir string

// Resolve returns the Dir for a path as a person typed it. The path need not exist.
func Resolve(path string) Dir {
	path, _ = filepath.Abs(path) // fails only in a deleted directory, and then so does what follows
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return Dir(resolved)
	} else if parent := filepath.Dir(path); parent != path {
		return Dir(Resolve(parent).Path(filepath.Base(path)))
	}
	return Dir(path)
}

// Path joins names to the directory.
func (d Dir) Path(names ...string) string { return filepath.Join(string(d), filepath.Join(names...)) }

// Machine is the directory that a machine's agent is given.
func (d Dir) Machine(m fleet.MachineID) orchestrator.MachineDir {
	return orchestrator.MachineDir(d.Path("machines", string(m)))
}

// Operator is an operator's disk.
func (d Dir) Operator(id fleet.OperatorID) string { return d.Path("operators", string(id)) }

// Authority is the certificate authority's directory. Only hosts with an operator have it.
func (d Dir) Authority() string { return d.Path("authority") }

// Credentials are those of an agent, an operator or a part of the simulation.
func (d Dir) Credentials(name string) pki.Dir { return pki.Dir(d.Path("credentials", name)) }

// Platform opens the credentials that the simulation's parts on this host share.
func (d Dir) Platform() (*pki.Credentials, error) { return pki.Load(d.Credentials("platform")) }

// Relay has the credentials with which a host stands in for the operators while it delays reports.
func (d Dir) Relay() pki.Dir { return d.Credentials("relay") }

// Log is a process's log file.
func (d Dir) Log(name string) string { return d.Path("logs", name+".log") }

// Faults records the faults in force, so that they outlast a crash of the host.
func (d Dir) Faults() string { return d.Path("sim", "faults.json") }

func (d Dir) layout() string { return d.Path("sim", "layout.json") }

// Site is a host's directory, with the layout that it holds.
type Site struct {
	Dir Dir `json:"-"`
	// Self is the host that the directory is for.
	Self string `json:"self"`
	*Layout
}

// Open reads the site in a directory. One that has none is refused with fleet.NotFound.
func Open(path string) (Site, error) {
	site := Site{Dir: Resolve(path), Layout: &Layout{}}
	err := Read(site.Dir.layout(), &site)
	if errors.Is(err, os.ErrNotExist) {
		err = fleet.Refuse(fleet.NotFound, "%s holds no fleet: start one with `requorum up`, or name one with --dir", path)
	}
	return site, err
}

// Save writes the layout into the site's directory.
func (s Site) Save() error { return Write(s.Dir.layout(), s) }

type stored struct {
	Format int             `json:"format"`
	Value  json.RawMessage `json:"value"`
}

// Write durably replaces a file of the simulation's state.
func Write(path string, v any) error {
	value, err := json.Marshal(v)
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(stored{Format, value}, "", " ")
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// Read reads what Write wrote.
func Read(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var s stored
	if err = json.Unmarshal(text, &s); err == nil {
		err = CheckFormat(s.Format)
	}
	if err == nil {
		err = json.Unmarshal(s.Value, v)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// CheckFormat fails for state that another version wrote.
func CheckFormat(format int) error {
	if format != Format {
		return fmt.Errorf("it has format %d, and this requorum reads format %d", format, Format)
	}
	return nil
}
