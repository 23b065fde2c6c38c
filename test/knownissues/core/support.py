"""Shared set-up of the scripts in this directory, on top of ../faults/support.py. Every socket is on loopback."""
import importlib.util, os, sys

sys.dont_write_bytecode = True
os.environ.setdefault("FIRST_PORT", "25000")
faults_spec = importlib.util.spec_from_file_location("faults", os.path.realpath(os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "faults", "support.py")))
faults = importlib.util.module_from_spec(faults_spec)
faults_spec.loader.exec_module(faults)
globals().update({name: value for name, value in vars(faults).items() if not name.startswith("_")})


def start_host(directory, relays, arguments=()):
    return start_node("host", directory, relays, ["--archive-commits", "sync", *arguments])


def run_admin_command(node, *arguments):
    return run_command("admin", "--url", node.url, "--admin-token-file", SECRET_FILE, *arguments)


def require_admin_command(node, *arguments):
    return require_command("admin", "--url", node.url, "--admin-token-file", SECRET_FILE, *arguments)


def list_events(relay, did):
    """Returns (type, body) of the retained events of did."""
    return [(header["t"], body) for header, body in read_stream(relay, 0) if did in (body.get("repo"), body.get("did"))]


def list_connection_owners(client_port, server_port):
    """Returns the PIDs of this script's processes that have a TCP socket from client_port to server_port."""
    listing = subprocess.check_output(["ss", "-Htne", f"sport = :{client_port} and dport = :{server_port}"], text=True)
    sockets = {f"socket:[{field[4:]}]" for field in listing.split() if field.startswith("ino:")}
    owners = set()
    for process in processes:
        for path in glob.glob(f"/proc/{process.pid}/fd/*") if process.poll() is None else ():
            with contextlib.suppress(OSError):
                if os.readlink(path) in sockets:
                    owners.add(process.pid)
    return owners


class SiteProxy(Proxy):
    """The address of a node. While cut_off_nodes is not empty, it closes each connection between those nodes and the other processes."""
    cut_off_nodes, instances = [], []

    def __init__(self, node):
        self.node, self.sockets = node, []
        SiteProxy.instances.append(self)
        super().__init__(node.port)

    def copy_bytes(self, source, destination, is_request):
        if is_request and self.cut_off_nodes:
            is_client_cut_off = bool(list_connection_owners(source.getpeername()[1], source.getsockname()[1]) & {node.process.pid for node in self.cut_off_nodes})
            if is_client_cut_off != (self.node in self.cut_off_nodes):
                time.sleep(1)
                return close_sockets([source, destination])
        if is_request:
            self.sockets += [source, destination]
        super().copy_bytes(source, destination, is_request)


def close_sockets(sockets):
    while sockets:
        with contextlib.suppress(OSError, IndexError):
            sockets.pop().shutdown(socket.SHUT_RDWR)


def cut_off_site(*nodes):
    SiteProxy.cut_off_nodes[:] = nodes
    for proxy in SiteProxy.instances:
        close_sockets(proxy.sockets)


def load_durability_support():
    """Returns the module ../durability/support.py, which has an S3 server with injectable faults."""
    spec = importlib.util.spec_from_file_location("durability", os.path.join(os.path.dirname(os.path.dirname(faults_spec.origin)), "durability", "support.py"))
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module
