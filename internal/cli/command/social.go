package command

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/display"
	"mumble.social/mumble/internal/cli/useraccount"
)

const maxTimelineLimit = 100

func newPostCommand() *cli.Command {
	return newSocialCommand(&cli.Command{
		Name: "post", ArgsUsage: `"TEXT"`, Usage: "publish a post",
		Flags: []cli.Flag{&cli.StringFlag{Name: "reply-to", Usage: "`AT-URI` of the post to reply to"}},
	}, 1, publishPost)
}

func newFollowCommand() *cli.Command {
	return newSocialCommand(&cli.Command{
		Name: "follow", ArgsUsage: "HANDLE", Usage: "follow an account",
		Flags: []cli.Flag{&cli.BoolFlag{Name: "undo", Usage: "stop following it"}},
	}, 1, followAccount)
}

func newDeleteCommand() *cli.Command {
	return newSocialCommand(&cli.Command{Name: "delete", ArgsUsage: "AT-URI", Usage: "delete a post or another record"}, 1, deleteRecord)
}

func newTimelineCommand() *cli.Command {
	return newSocialCommand(&cli.Command{
		Name: "timeline", Usage: "read your posts and those of the accounts that you follow",
		Flags: []cli.Flag{
			&cli.IntFlag{Name: "limit", Value: 20, Usage: "`COUNT` of posts, from 1 to 100"},
			&cli.StringFlag{Name: "cursor", Usage: "`CURSOR` that the previous page printed"},
			&cli.StringFlag{Name: "author", Usage: "read the posts of this `HANDLE` instead"},
		},
	}, 0, printTimeline)
}

func newSocialCommand(command *cli.Command, argumentCount int, action func(context.Context, *cli.Command, *client.Client) error) *cli.Command {
	command.Category = categoryAccount
	command.Flags = append(command.Flags,
		newURLFlag("view", "`URL` of the view to read from (default: the host's)", false),
		&cli.BoolFlag{Name: "allow-stale", Usage: "do not wait for the view to have your last write"})
	return newUserCommand(command, argumentCount, withRequestTimeout(func(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
		return manager.Use(func(session *client.Client) error { return action(ctx, command, session) })
	}))
}

func publishPost(ctx context.Context, command *cli.Command, session *client.Client) (err error) {
	if strings.TrimSpace(command.Args().First()) == "" {
		return newUsageError("TEXT is empty, expected the text of the post")
	}
	credentialsStore, err := getCredentialsStore(command)
	if err != nil {
		return err
	}
	lock, err := credentialsStore.LockText(command.Args().First())
	if err != nil {
		return err
	}
	defer lock.Close()
	ctx = client.WithResultHandler(ctx, func(result client.WriteResult) error {
		if result.WasSavedEarlier {
			fmt.Fprintln(command.Root().ErrWriter, "An earlier, unconfirmed command had published this already, so nothing was added. Repeat this one to post the text again.")
		}
		return printResult(command, result, "%s", result.URI)
	})
	if uri := command.String("reply-to"); uri == "" {
		_, err = session.Post(ctx, command.Args().First())
	} else {
		var parent client.Post
		if parent, err = session.GetPost(ctx, uri); err == nil {
			_, err = session.Reply(ctx, parent, command.Args().First())
		}
	}
	return err
}

func followAccount(ctx context.Context, command *cli.Command, session *client.Client) error {
	actor := command.Args().First()
	change, format := session.Follow, "Following %s."
	if command.Bool("undo") {
		change, format = session.Unfollow, "Not following %s."
	}
	subject, err := expandAccountName(ctx, command, actor)
	if err != nil {
		return err
	}
	result, err := change(ctx, subject)
	if err != nil {
		return err
	}
	return printResult(command, result, format, actor)
}

func deleteRecord(ctx context.Context, command *cli.Command, session *client.Client) error {
	result, err := session.DeleteRecord(ctx, command.Args().First())
	if err != nil {
		return err
	}
	return printResult(command, result, "Deleted %s.", command.Args().First())
}

func printTimeline(ctx context.Context, command *cli.Command, session *client.Client) (err error) {
	page := client.Page{Cursor: command.String("cursor"), Limit: command.Int("limit")}
	if page.Limit < 1 || page.Limit > maxTimelineLimit {
		return newUsageError("--limit is %d, expected 1 to %d", page.Limit, maxTimelineLimit)
	}
	var feed client.Feed
	if author := command.String("author"); author != "" {
		if author, err = expandAccountName(ctx, command, author); err != nil {
			return err
		}
		feed, err = session.GetAuthorFeed(ctx, author, page)
	} else {
		feed, err = session.GetTimeline(ctx, page)
	}
	if feed.Omissions.Records {
		newWarningPrinter(command)("the view lacks some accounts for now, so this page may omit posts; try again later")
	}
	switch {
	case err != nil:
		return err
	case command.Bool("json") && feed.Omissions == client.Omissions{}:
		return printJSON(command, feed.Raw)
	case command.Bool("json"):
		fields := make(map[string]json.RawMessage)
		if err := json.Unmarshal(feed.Raw, &fields); err != nil || fields == nil {
			return fmt.Errorf("the view's response is not an object: %.100q", feed.Raw)
		}
		fields["incomplete"], _ = json.Marshal(feed.Omissions) // It has only booleans.
		return printJSON(command, fields)
	case len(feed.Items) == 0 && feed.Cursor == "" && feed.Omissions.Records:
		return printResult(command, nil, "No posts can be shown now.")
	case len(feed.Items) == 0 && feed.Cursor == "":
		return printResult(command, nil, "No posts. Try `mumble post \"Hello\"` or `mumble follow HANDLE`.")
	}
	if err := display.WriteFeed(command.Root().Writer, feed); err != nil || feed.Cursor == "" {
		return err
	}
	return printResult(command, nil, "For older posts, add --cursor %s", feed.Cursor)
}
