"""A Django application without tablesplit code, on the database at $DATABASE_URL.

The argument `create` creates its tables, and `migrate` changes them. With `serve` it runs requests until its input ends, and checks each
answer against what its own earlier requests have written. After each line of input it prints "served" once every
worker has made ROUND_COUNT more rounds of requests.
"""

import os
import random
import sys
import threading
import time
import traceback
from urllib.parse import urlsplit

import django
from django.conf import settings
from django.db import connection, models, transaction
from django.db.models import Count, F, Sum

url = urlsplit(os.environ["DATABASE_URL"])
settings.configure(INSTALLED_APPS=[__name__], DEFAULT_AUTO_FIELD="django.db.models.BigAutoField", DATABASES={"default": {
    "ENGINE": "django.db.backends.postgresql", "NAME": url.path[1:], "USER": url.username, "PASSWORD": url.password,
    "HOST": url.hostname, "PORT": url.port,
}})
django.setup()
WORKER_COUNT, ROUND_COUNT = 4, 3


def describe_table(name):
    return type("Meta", (), {"app_label": __name__, "db_table": name})


class Carrier(models.Model):
    name = models.TextField()
    Meta = describe_table("carriers")


class Account(models.Model):
    worker = models.IntegerField()
    Meta = describe_table("accounts")


class Shipment(models.Model):
    account = models.ForeignKey(Account, models.CASCADE)
    carrier = models.ForeignKey(Carrier, models.PROTECT)
    tracking = models.CharField(max_length=40, unique=True)
    weight = models.IntegerField(default=0)
    Meta = describe_table("shipments")


class Event(models.Model):
    shipment = models.ForeignKey(Shipment, models.CASCADE, related_name="events")
    kind = models.TextField()
    Meta = describe_table("events")


class Visit(models.Model):
    worker = models.IntegerField()
    Meta = describe_table("visits")


def require_equal(actual, expected):
    if actual != expected:
        raise AssertionError(f"got {actual!r}, expected {expected!r}")


class Worker(threading.Thread):
    """Uses only its own rows. expected has the weight and the number of events of each shipment, by its id."""

    def __init__(self, number):
        super().__init__()
        self.number, self.random = number, random.Random(number)
        self.account_ids, self.expected = [], {}
        self.round_count, self.tracking_count, self.max_duration, self.has_failed = 0, 0, 0.0, False

    def choose_shipment_id(self):
        return self.random.choice(list(self.expected))

    def open_account(self):
        self.account_ids.append(Account.objects.create(worker=self.number).id)

    def rename_carrier(self):
        self.carrier, _ = Carrier.objects.update_or_create(id=self.number + 1, defaults={"name": str(time.time())})

    def book_shipment(self):
        self.tracking_count += 1
        with transaction.atomic():
            account = Account.objects.get(id=self.random.choice(self.account_ids))
            shipment = Shipment(account=account, carrier=self.carrier, tracking=f"{self.number}-{self.tracking_count}")
            shipment.full_clean()
            shipment.save()
            Event.objects.bulk_create([Event(shipment=shipment, kind=kind) for kind in ("booked", "labeled")])
            require_equal(shipment.events.count(), 2)
        self.expected[shipment.id] = [0, 2]

    def weigh_shipment(self):
        shipment_id = self.choose_shipment_id()
        with transaction.atomic():
            Visit.objects.filter(worker=self.number).exists()
            shipment = Shipment.objects.select_for_update().get(id=shipment_id)
            shipment.weight += 1
            shipment.save()
            _, is_created = shipment.events.get_or_create(kind=f"weighed {shipment.weight}")
            require_equal(is_created, True)
        self.expected[shipment_id] = [value + 1 for value in self.expected[shipment_id]]

    def add_weight(self):
        shipment_id = self.choose_shipment_id()
        require_equal(Shipment.objects.filter(id=shipment_id).update(weight=F("weight") + 10), 1)
        self.expected[shipment_id][0] += 10

    def show_shipment(self):
        shipment = Shipment.objects.select_related("carrier").prefetch_related("events").get(id=self.choose_shipment_id())
        require_equal([shipment.weight, len(shipment.events.all())], self.expected[shipment.id])
        require_equal(shipment.carrier.name, self.carrier.name)
        require_equal(Shipment.objects.get(tracking=shipment.tracking).id, shipment.id)

    def cancel_shipment(self):
        self.book_shipment()
        shipment_id = self.choose_shipment_id()
        require_equal(Shipment.objects.get(id=shipment_id).delete()[0], 1 + self.expected.pop(shipment_id)[1])
        require_equal(Shipment.objects.filter(id=shipment_id).update(weight=0), 0)

    def show_report(self):
        Visit.objects.create(worker=self.number)
        own = Shipment.objects.filter(account__worker=self.number)
        require_equal(own.aggregate(count=Count("id"), weight=Sum("weight")),
                      {"count": len(self.expected), "weight": sum(weight for weight, _ in self.expected.values())})
        require_equal({shipment.id for shipment in own.iterator(chunk_size=50)}, set(self.expected))

    def run(self):
        requests = [self.open_account, self.rename_carrier, self.book_shipment, self.weigh_shipment, self.add_weight,
                    self.show_shipment, self.cancel_shipment, self.weigh_shipment, self.show_report]
        try:
            while not is_stopping.is_set():
                for request in requests:
                    start_time = time.monotonic()
                    request()
                    self.max_duration = max(self.max_duration, time.monotonic() - start_time)
                self.round_count += 1
                if self.round_count % 5 == 0:
                    connection.close()
                time.sleep(0.05)
        except Exception:
            self.has_failed = True
            traceback.print_exc(limit=2, chain=False)
            is_stopping.set()


is_stopping = threading.Event()
if sys.argv[1] == "create":
    with connection.schema_editor() as editor:
        for model in (Carrier, Account, Shipment, Event, Visit):
            editor.create_model(model)
    sys.exit()
if sys.argv[1] == "migrate":
    def define_field(field, name):
        field.set_attributes_from_name(name)
        field.model = Shipment
        return field

    priority, obsolete = define_field(models.IntegerField(null=True, default=3), "priority"), define_field(models.TextField(null=True), "obsolete")
    with connection.schema_editor() as editor:
        editor.add_field(Shipment, priority)
        editor.add_field(Shipment, obsolete)
        editor.add_field(Event, define_field(models.TextField(null=True), "remark"))
        editor.add_index(Shipment, models.Index(fields=["weight"], name="by_weight"))
        Visit.objects.create(worker=-1)
    with connection.schema_editor() as editor:
        editor.remove_field(Shipment, obsolete)
        editor.alter_field(Shipment, Shipment._meta.get_field("tracking"), define_field(models.CharField(max_length=80, unique=True), "tracking"))
    sys.exit()
workers = [Worker(number) for number in range(WORKER_COUNT)]
for worker in workers:
    worker.start()
for line in sys.stdin:
    for worker, end_count in [(worker, worker.round_count + ROUND_COUNT) for worker in workers]:
        while worker.round_count < end_count and not is_stopping.is_set():
            time.sleep(0.01)
    print(line.strip(), sum(worker.round_count for worker in workers), "rounds; the longest request took",
          f"{max(worker.max_duration for worker in workers):.2f} s", file=sys.stderr)
    print("failed" if is_stopping.is_set() else "served", flush=True)
is_stopping.set()
for worker in workers:
    worker.join()
sys.exit(any(worker.has_failed for worker in workers))
