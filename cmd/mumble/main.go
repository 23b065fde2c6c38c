// Command mumble runs every role of the Mumble network, and the tools of its users and operators.
package main

import "mumble.social/mumble/internal/cli/command"

func main() { command.Main() }
