"""Shared set-up of the scripts in this directory. Every socket is on loopback."""
import importlib.util, os, sys

sys.dont_write_bytecode = True
os.environ.setdefault("FIRST_PORT", "26000")
base_spec = importlib.util.spec_from_file_location("faults_support", os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "faults", "support.py"))
base = importlib.util.module_from_spec(base_spec)
base_spec.loader.exec_module(base)
globals().update({name: value for name, value in vars(base).items() if not name.startswith("__")})


def run_admin(node, *arguments, token_file=SECRET_FILE):
    """Returns the exit status and the output of `mumble admin`."""
    return run_command("admin", "--url", node.url, "--admin-token-file", token_file, *arguments)


def require_admin(node, *arguments):
    return require_command("admin", "--url", node.url, "--admin-token-file", SECRET_FILE, *arguments)


def run_ffmpeg(*arguments):
    """Runs in WORK_DIRECTORY, and returns the standard output."""
    return subprocess.run(["ffmpeg", "-nostdin", "-y", "-loglevel", "error", *arguments], check=True, stdout=subprocess.PIPE, cwd=WORK_DIRECTORY).stdout


def read_work_file(name):
    with open(os.path.join(WORK_DIRECTORY, name), "rb") as input_file:
        return input_file.read()


def publish_video(content):
    """Starts a network, posts the video, and returns the URL of its playlist."""
    _, _, view, host = start_network()
    account = create_account(host, "alice")
    blob = require_success(host.call_method("com.atproto.repo.uploadBlob", content, account.token, {"Content-Type": "video/mp4"}, timeout=120))["blob"]
    post = require_success(account.create_record(POST, text="video", embed={"$type": "app.bsky.embed.video", "video": blob}))
    wait_for_head(view, account)
    return require_success(view.call_method("app.bsky.feed.getPosts", uris=post["uri"]))["posts"][0]["embed"]["playlist"]


def start_importing_view(directory, relay, *named_views):
    view = create_node("view", directory, [relay], [text for named_view in named_views for text in ("--import-from", named_view.url)])
    view.start_process(waits=False)
    require_setup(wait_until(lambda: send_request(view.url + "/readyz").status == 200, 60), "the new view is not ready")
    return view
