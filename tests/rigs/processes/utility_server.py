"""A small IEEE 2030.5 server. Its XML is written by hand, so it shares nothing with the client's library."""

import hashlib
import ssl
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit
from xml.etree import ElementTree

NAMESPACES = 'xmlns="urn:ieee:std:2030.5:ns" xmlns:aus="https://csipaus.org/ns"'
PROGRAMS = "export", "other"
PAGE = 20


def percent(share):
    return f"<opModMaxLimW>{round(share * 10_000)}</opModMaxLimW>"


def watts(count):
    return f"<aus:opModGenLimW><multiplier>1</multiplier><value>{count // 10}</value></aus:opModGenLimW>"


def listed(name, items, first=0):
    page = items[first : first + PAGE]
    return f'<{name}List {NAMESPACES} all="{len(items)}" results="{len(page)}">{"".join(page)}</{name}List>'


class Utility:
    """Its clock is `lead_s` ahead. `responses` has each control's statuses, in order."""

    def __init__(self, lead_s):
        self.lead_s, self.is_down, self.default = lead_s, False, ""
        self.controls, self.responses, self.readings = {}, {}, []
        self.program_lists = ["/derp"]
        self.origin = ""  # before the links to a program's resources and for responses
        self.unfound, self.refusals = set(), {}  # paths, and the HTTP status for each control's responses
        self.after_page = self.on_response = lambda *_: None

    def add(self, number, base, in_s, for_s, program="export", categories=0):
        """Returns its start, on this machine's clock."""
        now_s = round(time.time())
        times = {"created": now_s + self.lead_s, "start": now_s + self.lead_s + in_s, "for_s": for_s}
        self.controls[number] = {"base": base, "program": program, "status": 0, "categories": categories, **times}
        return now_s + in_s

    def page(self, path, first, lfdi):
        match path.split("/")[1:] * (path not in self.unfound):
            case ["dcap"]:
                links = '<TimeLink href="/tm"/><EndDeviceListLink href="/edev"/><MirrorUsagePointListLink href="/mup"/>'
                return f'<DeviceCapability {NAMESPACES} pollRate="1">{links}</DeviceCapability>'
            case ["tm"]:
                zeros = "<dstEndTime>0</dstEndTime><dstOffset>0</dstOffset><dstStartTime>0</dstStartTime>"
                now = f"<currentTime>{int(time.time() + self.lead_s)}</currentTime>"
                return f"<Time {NAMESPACES}>{now}{zeros}<quality>3</quality><tzOffset>0</tzOffset></Time>"
            case ["edev"]:
                rest = '<sFDI>1</sFDI><changedTime>0</changedTime><FunctionSetAssignmentsListLink href="/fsa"/>'
                return listed("EndDevice", [f"<EndDevice><lFDI>{lfdi}</lFDI>{rest}</EndDevice>"])
            case ["fsa"]:
                lists = enumerate(self.program_lists)
                bodies = (f'<DERProgramListLink href="{path}"/><mRID>F{number}</mRID>' for number, path in lists)
                each = "<FunctionSetAssignments>{}</FunctionSetAssignments>"
                return listed("FunctionSetAssignments", [*map(each.format, bodies)])
            case ["empty"]:
                return listed("DERProgram", [])
            case ["derp"]:
                return listed("DERProgram", [self._program(*each) for each in enumerate(PROGRAMS)])
            case ["derp", "export", "dderc"] if self.default:
                base = f"<mRID>D0</mRID><DERControlBase>{self.default}</DERControlBase>"
                return f"<DefaultDERControl {NAMESPACES}>{base}</DefaultDERControl>"
            case ["derp", program, "derc"]:
                own = [
                    self._control(number, **each)
                    for number, each in self.controls.copy().items()
                    if each["program"] == program
                ]
                return listed("DERControl", own, first)
        return None

    def take(self, path, body):
        posted = ElementTree.fromstring(body)
        if path == "/rsp":
            number, status = int(posted.findtext("{*}subject"), 16), int(posted.findtext("{*}status"))
            if number in self.refusals:
                return self.refusals[number]
            self.responses.setdefault(number, []).append(status)
            self.on_response(number, status, int(posted.findtext("{*}createdDateTime")) - self.lead_s)
        for meter in posted.findall("{*}MirrorMeterReading") if path == "/mup/1" else ():
            fields = "{*}ReadingType/{*}uom", "{*}Reading/{*}value", "{*}Reading/{*}qualityFlags"
            self.readings.append(tuple(int(meter.findtext(field)) for field in fields))
        return 201

    def _program(self, number, name):
        place = f"{self.origin}/derp/{name}"
        links = f'<DefaultDERControlLink href="{place}/dderc"/><DERControlListLink href="{place}/derc"/>'
        names = f"<mRID>A{number}</mRID><description>{name}</description>"
        return f"<DERProgram>{names}{links}<primacy>1</primacy></DERProgram>"

    def _control(self, number, base, program, status, categories, created, start, for_s):
        category = f"<deviceCategory>{categories:08X}</deviceCategory>" * bool(categories)
        state = f"<currentStatus>{status}</currentStatus><dateTime>{created}</dateTime>"
        return (
            f'<DERControl replyTo="{self.origin}/rsp" responseRequired="03"><mRID>{number:032X}</mRID>'
            f"<creationTime>{created}</creationTime>"
            f"<EventStatus>{state}<potentiallySuperseded>false</potentiallySuperseded></EventStatus>"
            f"<interval><duration>{for_s}</duration><start>{start}</start></interval>"
            f"<DERControlBase>{base}</DERControlBase>{category}</DERControl>"
        )


@contextmanager
def utility_server(folder, lead_s=0):
    """With `utility.pem` and `ca.pem` from that folder. Gives the `Utility` and its port."""
    utility = Utility(lead_s)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            lfdi = hashlib.sha256(self.connection.getpeercert(True)).hexdigest()[:40]
            url = urlsplit(self.path)
            page = utility.page(url.path, int(parse_qs(url.query).get("s", [0])[0]), lfdi)
            utility.after_page(url.path)
            self.answer(200 if page else 404, page or "")

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.answer(utility.is_down or utility.take(self.path, body))

        def answer(self, code, text=""):
            self.send_response(503 if utility.is_down else code)
            for header in (
                ("Content-Type", "application/sep+xml"),
                ("Content-Length", len(text)),
                ("Location", "/mup/1"),
            ):
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(text.encode())

        def log_message(self, *_): ...

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=folder / "ca.pem")
    context.load_cert_chain(folder / "utility.pem")
    context.verify_mode = ssl.CERT_REQUIRED
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield utility, server.server_address[1]
        finally:
            server.shutdown()
