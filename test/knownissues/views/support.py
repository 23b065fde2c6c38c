"""Shared set-up of the scripts in this directory: the support of ../durability, and helpers for the operator's commands. Every socket is on loopback."""
import importlib.util, os, sys

sys.dont_write_bytecode = True
os.environ.setdefault("FIRST_PORT", "27000")
os.environ.setdefault("GOMAXPROCS", "2")
durability_path = os.path.realpath(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "durability", "support.py"))
durability_spec = importlib.util.spec_from_file_location("durability_support", durability_path)
durability_support = importlib.util.module_from_spec(durability_spec)
durability_spec.loader.exec_module(durability_support)
globals().update({name: value for name, value in vars(durability_support).items() if not name.startswith("__")})
for variable in [name for name in os.environ if name.startswith("MUMBLE_")]:
    del os.environ[variable]

SYNC_ARGUMENTS = ["--archive-commits", "sync"]


def build_file_archive_arguments(name="archive"):
    os.makedirs(f"{WORK_DIRECTORY}/{name}", exist_ok=True)
    return ["--archive", f"file://{WORK_DIRECTORY}/{name}", "--archive-key-file", ARCHIVE_KEY_FILE]


def start_archived_network(archive_arguments, host_arguments=()):
    """Returns a directory, a relay, a view and a host with sync commits. All have the archive."""
    directory = start_node("directory", arguments=archive_arguments)
    relay = start_node("relay", directory, arguments=archive_arguments)
    view = start_node("view", directory, [relay], archive_arguments)
    return directory, relay, view, start_node("host", directory, [relay], ["--view", view.url, *archive_arguments, *SYNC_ARGUMENTS, *host_arguments])


def run_admin_command(node, *arguments):
    """Returns the exit status and the output."""
    return run_command("admin", "--url", node.url, "--admin-token-file", SECRET_FILE, *arguments)


def require_admin_command(node, *arguments):
    return require_command("admin", "--url", node.url, "--admin-token-file", SECRET_FILE, *arguments)


def restart_process(node):
    node.stop_process()
    return node.start_process()


def restore_archive(node, archive_arguments, *arguments):
    """Runs `mumble restore --archive` into an empty data directory, and returns its output."""
    shutil.rmtree(node.data_directory, ignore_errors=True)
    return require_command("restore", *archive_arguments, "--role", node.role, "--public-url", node.public_url, "--data-dir", node.data_directory, *arguments)


def replace_argument(node, flag, value):
    node.arguments[node.arguments.index(flag) + 1] = value


def remove_argument(node, flag):
    while flag in node.arguments:
        index = node.arguments.index(flag)
        del node.arguments[index:index + 2]


def create_post_with_blob(account, content):
    """Returns the CID of the blob."""
    blob = require_success(account.host.call_method("com.atproto.repo.uploadBlob", content, account.token, {"Content-Type": "image/png"}))["blob"]
    require_success(account.create_record(POST, text="image", embed={"$type": "app.bsky.embed.images", "images": [{"alt": "", "image": blob}]}))
    return blob["ref"]["$link"]


def get_blob(node, did, cid):
    return node.call_method("com.atproto.sync.getBlob", did=did, cid=cid, timeout=15)


def get_last_log_line(node):
    return node.read_log().strip().splitlines()[-1]


def wait_for_start(node, timeout=30):
    """Starts node, and returns whether it has become ready before it exited or timeout passed."""
    node.start_process(waits=False)
    wait_until(lambda: node.is_ready() or node.process.poll() is not None, timeout)
    return node.is_ready()


def start_standby(directory, relay, slots, arguments=()):
    """Starts an indexer that waits for `mumble partition split` or `move`."""
    indexer = create_node("indexer", directory, [relay], ["--group-secret-file", SECRET_FILE, "--slots", slots, *arguments, "--standby"]).start_process(waits=False)
    require_setup(wait_until(lambda: send_request(indexer.url + "/healthz").status == 200), indexer.read_log())
    time.sleep(1)
    return indexer


def split_partition(source, successors):
    """Returns the exit status and the output."""
    return run_command("partition", "split", "--group-secret-file", SECRET_FILE, "--from", source.url, *[text for node in successors for text in ("--to", node.url)])
