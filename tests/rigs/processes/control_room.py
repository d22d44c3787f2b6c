"""What stands on the other side of a gateway: opendnp3's master, and the certificates of both."""

import datetime
import ipaddress
import queue
from contextlib import contextmanager

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from rigs.processes.real_cluster import PATIENCE_S

from fairvolt.cli import main
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder

ONLINE, COMM_LOST, INEXACT = 1, 4, 64


def free_port():
    return loopback_addresses(1, 0).hosts[0][1]


def personal_key(cluster, name="gateway", verbs="pause,resume,limit"):
    assert main(["token", name, "--may", verbs, "--cluster", str(cluster)]) == 0
    return ClusterFolder(cluster).keys.token_path(name)


def write_certificates(folder, *names):
    """ca.pem, and NAME.pem with its key for each name. All are valid for loopback."""
    now, encoding, authority = datetime.datetime.now(datetime.UTC), serialization.Encoding.PEM, None
    for name in ("ca", *names):
        key, subject = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(f"CN={name}")
        signing_key, issuer = authority = authority or (key, subject)
        valid = now - datetime.timedelta(days=1), now + datetime.timedelta(days=1)
        certificate = (
            x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number(), *valid)
            .add_extension(x509.BasicConstraints(name == "ca", None), critical=True)
            .add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]), False)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signing_key.public_key()), False)
            .add_extension(x509.KeyUsage(True, *[False] * 4, name == "ca", *[False] * 3), True)
            .sign(signing_key, hashes.SHA256())
        )
        private = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        (folder / f"{name}.pem").write_bytes(certificate.public_bytes(encoding) + private * (name != "ca"))


class Master:
    """It reads all points at each connection, and then only events. `points` has each one's value and flags."""

    def __init__(self, manager, port, tls=None):
        import opendnp3 as dnp3

        self.points, self.is_open, master = {}, False, self

        class Handler(dnp3.ISOEHandler):
            def BeginFragment(self, info): ...
            def EndFragment(self, info): ...
            def Process(self, info, values):
                for each in values:
                    kind = type(each).__name__.removeprefix("Indexed")
                    master.points[kind, each.index] = each.value.value, each.value.flags.value & 0x7F

        class Listener(dnp3.IChannelListener):
            def OnStateChange(self, state):
                master.is_open = state == dnp3.ChannelState.OPEN

        class Application(dnp3.IMasterApplication): ...

        self._dnp3, self._handler, self._kept = dnp3, Handler(), (Listener(), Application())
        soon, config = dnp3.TimeDuration.Milliseconds(200), dnp3.MasterStackConfig()
        to = (
            "gateway",
            dnp3.LogLevels(0),
            dnp3.ChannelRetry(soon, soon),
            [dnp3.IPEndpoint("127.0.0.1", port)],
            "127.0.0.1",
        )
        if tls:
            channel = manager.AddTLSClient(*to, dnp3.TLSConfig(*map(str, (*tls, tls[-1]))), self._kept[0])
        else:
            channel = manager.AddTCPClient(*to, self._kept[0])
        config.link.LocalAddr, config.link.RemoteAddr = 1, 1024
        config.master.responseTimeout = config.master.taskStartTimeout = dnp3.TimeDuration.Seconds(PATIENCE_S)
        self._stack = channel.AddMaster("master", self._handler, self._kept[1], config)
        self._stack.AddClassScan(dnp3.ClassField.AllEventClasses(), soon, self._handler)
        self._stack.Enable()

    def analog(self, index):
        return self.points.get(("Analog", index), (None, None))

    def read(self, group, variation, start, stop):
        self._stack.ScanRange(self._dnp3.GroupVariationID(group, variation), start, stop, self._handler)

    def limit(self, percent, index=0):
        return self._operate(self._stack.DirectOperate, self._dnp3.AnalogOutputFloat32(percent), index)

    def switch(self, operation, index=0):
        block = self._dnp3.ControlRelayOutputBlock(getattr(self._dnp3.OperationType, operation))
        return self._operate(self._stack.SelectAndOperate, block, index)

    def _operate(self, how, command, index):
        """The outstation's status, or else why there was none."""
        answers = queue.Queue()

        def note(result):
            (point,) = result.to_list()
            is_answered = point.state.name in ("SUCCESS", "SELECT_FAIL", "OPERATE_FAIL")
            answers.put(point.status.name if is_answered else point.state.name)

        how(command, index, note)
        return answers.get(timeout=PATIENCE_S)


@contextmanager
def masters():
    """Gives a function that connects one."""
    import opendnp3

    manager, connected = opendnp3.DNP3Manager(1), []
    try:
        yield lambda *where: connected.append(Master(manager, *where)) or connected[-1]
    finally:
        manager.Shutdown()
