// Command requorum is every part of Requorum: the operator, the agent, the member and the tools.
package main

import (
	"os"

	"requorum/internal/cli"
)

func main() { os.Exit(cli.Main()) }
