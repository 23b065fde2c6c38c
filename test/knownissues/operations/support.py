"""Shared set-up of the scripts in this directory. It extends recorded/support.py. Every socket is on loopback."""
import importlib.util, os, sys

sys.dont_write_bytecode = True
os.environ.setdefault("FIRST_PORT", "30000")
recorded_spec = importlib.util.spec_from_file_location("recorded_support", os.path.realpath(os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "recorded", "support.py")))
recorded_support = importlib.util.module_from_spec(recorded_spec)
recorded_spec.loader.exec_module(recorded_support)
globals().update({name: value for name, value in vars(recorded_support).items() if not name.startswith("__")})

import re

EVENT = "social.mumble.event.event"
EVENT_COLLECTION_ARGUMENTS = [text for name in ("event", "rsvp", "reply") for text in ("--collection", "social.mumble.event." + name)]
NGINX = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")


def run_admin_command(node, *arguments):
    return require_command("admin", "--url", node.url, "--admin-token-file", SECRET_FILE, *arguments)


def find_leader(members):
    leader = wait_until(lambda: next((member for member in members if member.is_leader()), None))
    require_setup(leader, "the group has no leader")
    return leader


def start_partial_view(arguments=()):
    """Returns a directory, a relay, a view, a host, and an account whose event the view has. With --control, the view stores every collection."""
    directory, relay, view, host = start_network(view_arguments=["--app", "events", *([] if IS_CONTROL else EVENT_COLLECTION_ARGUMENTS), *arguments])
    account = Account(host, "alice")
    require_success(account.create_record(EVENT, name="Meeting", startsAt=format_now()))
    wait_for_head(view, account)
    return directory, relay, view, host, account


def format_site(port, nodes):
    """Returns deploy/nginx.conf of $MUMBLE_SOURCE without TLS, for a proxy on port in front of nodes."""
    require_setup(NGINX and "MUMBLE_SOURCE" in os.environ, "this script needs nginx and MUMBLE_SOURCE")
    with open(os.environ["MUMBLE_SOURCE"] + "/deploy/nginx.conf") as supplied_file:
        site = re.sub(r"ssl_certificate.*", "", supplied_file.read()).replace("listen 443 ssl", f"listen 127.0.0.1:{port}")
    return re.sub(r"server 127\.0\.0\.1:4100(.*)", lambda match: "".join(f"server 127.0.0.1:{node.port}{match[1]}\n" for node in nodes), site)


def write_nginx_config(sites):
    """Returns the command line of an nginx with sites."""
    prefix = tempfile.mkdtemp(prefix="nginx-", dir=WORK_DIRECTORY)
    temporary_paths = "".join(f"{kind}_temp_path {prefix}/{kind};\n" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(prefix + "/nginx.conf", "w") as config_file:
        config_file.write(f"daemon off;\nmaster_process off;\npid {prefix}/pid;\nevents {{}}\nhttp {{\naccess_log off;\n{temporary_paths}{''.join(sites)}}}\n")
    return [NGINX, "-p", prefix, "-e", prefix + "/error.log", "-c", prefix + "/nginx.conf"]


def start_nginx(nodes):
    """Returns the URL of the supplied proxy in front of nodes."""
    port = allocate_port()
    processes.append(subprocess.Popen(write_nginx_config([format_site(port, nodes)])))
    require_setup(wait_until(lambda: send_request(f"http://localhost:{port}/metrics").status == 404, 10), "nginx does not answer")
    return f"http://localhost:{port}"


def start_host_group(directory, relays=(), arguments=(), is_proxied=False):
    """Returns three members. Their public URL is that of nginx if is_proxied, and otherwise that of the first member."""
    members = [create_node("host", directory, relays, arguments) for _ in range(3)]
    public_url = start_nginx(members) if is_proxied else members[0].url
    member_arguments = ["--group-secret-file", SECRET_FILE] + [text for member in members for text in ("--member", member.url)]
    for member in members:
        member.public_url = public_url
        member.arguments += ["--member-url", member.url, *member_arguments]
    start_members(members)
    return members


def create_archive_arguments():
    """Creates an archive and its key, and returns their flags."""
    archive_directory, key_file = WORK_DIRECTORY + "/archive", WORK_DIRECTORY + "/archive-key"
    os.mkdir(archive_directory)
    write_random_secret(key_file)
    return ["--archive", "file://" + archive_directory, "--archive-key-file", key_file]


def write_random_secret(path):
    with open(path, "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as secret_file:
        secret_file.write(os.urandom(32).hex())
