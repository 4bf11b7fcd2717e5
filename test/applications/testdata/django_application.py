"""A freight application on Django. See application_test.go for its protocol."""

import json
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from urllib.parse import urlsplit

import django
from django.apps import apps
from django.conf import settings
from django.core.paginator import Paginator
from django.db import IntegrityError, connection, migrations, models, transaction
from django.db.migrations.executor import MigrationExecutor
from django.db.migrations.recorder import MigrationRecorder
from django.db.migrations.state import ProjectState
from django.db.models import Count, Exists, F, Max, OuterRef, Subquery, Sum

url = urlsplit(os.environ["DATABASE_URL"])
database = {
    "ENGINE": "django.db.backends.postgresql", "NAME": url.path[1:], "USER": url.username, "PASSWORD": url.password,
    "HOST": url.hostname, "PORT": url.port,
}
settings.configure(
    DATABASES={"default": database}, DEFAULT_AUTO_FIELD="django.db.models.BigAutoField", INSTALLED_APPS=["__main__"],
    USE_TZ=True,
)
django.setup()


class Carrier(models.Model):
    code = models.CharField(max_length=40, unique=True)
    rate = models.IntegerField(default=0)

    class Meta:
        db_table = "carriers"


class Account(models.Model):
    name = models.CharField(max_length=40, unique=True)
    balance = models.DecimalField(max_digits=12, decimal_places=2, default=0)

    class Meta:
        db_table = "accounts"


class Shipment(models.Model):
    Status = models.TextChoices("Status", "DRAFT BOOKED DELIVERED")
    account = models.ForeignKey(Account, models.CASCADE, related_name="shipments")
    carrier = models.ForeignKey(Carrier, models.PROTECT, null=True)
    tracking = models.CharField(max_length=40, unique=True)
    status = models.CharField(max_length=12, choices=Status.choices, default=Status.DRAFT)
    details = models.JSONField(default=dict)
    updated_at = models.DateTimeField(auto_now=True)

    class Meta:
        db_table = "shipments"


class Event(models.Model):
    account = models.ForeignKey(Account, models.CASCADE)
    shipment = models.ForeignKey(Shipment, models.CASCADE, related_name="events")
    kind = models.CharField(max_length=20)

    class Meta:
        db_table = "events"


class Item(models.Model):
    shipment = models.ForeignKey(Shipment, models.CASCADE, related_name="items")
    sku = models.CharField(max_length=20)
    quantity = models.IntegerField(default=1)

    class Meta:
        db_table, unique_together = "items", [("shipment", "sku")]


class AuditEntry(models.Model):
    message = models.TextField()

    class Meta:
        db_table = "audit_entries"


STEPS = {}


def register_step(function):
    STEPS[function.__name__] = function


def get_account(tenant, number):
    return Account.objects.get(name=f"{tenant}-{number % 3}")


def get_shipment(tenant, number):
    return Shipment.objects.get(tracking=f"{tenant}-{number}")


def filter_shipments(tenant):
    return Shipment.objects.filter(tracking__startswith=f"{tenant}-").order_by("tracking")


@register_step
def get_or_create_account(tenant, number):
    return Account.objects.get_or_create(name=f"{tenant}-{number % 3}")[1]


@register_step
def save_carrier(tenant, number):
    return Carrier.objects.update_or_create(code=f"{tenant}-{number // 2}", defaults={"rate": number})[1]


@register_step
def book_shipment(tenant, number):
    with transaction.atomic():
        account, carrier = get_account(tenant, number), Carrier.objects.get(code=f"{tenant}-{number // 2}")
        shipment = Shipment(account=account, carrier=carrier, tracking=f"{tenant}-{number}", details={"number": number})
        shipment.full_clean()
        shipment.save()
        Item.objects.bulk_create(Item(shipment=shipment, sku=sku, quantity=number) for sku in "abc")
        shipment.events.create(account=account, kind="created")
        Account.objects.filter(pk=account.pk).update(balance=F("balance") + Decimal("1.25"))
        return shipment.items.count(), Shipment.objects.select_related("carrier").get(pk=shipment.pk).carrier.rate


@register_step
def lock_and_save(tenant, number):
    identifier = get_shipment(tenant, number).pk
    with transaction.atomic():
        shipment = Shipment.objects.select_for_update().get(pk=identifier)
        shipment.status, shipment.details["tags"] = Shipment.Status.BOOKED, ["é", "it's"]
        shipment.save()
        for item in shipment.items.select_for_update():
            item.quantity += 1
            item.save()
    shipment.refresh_from_db()
    return shipment.status, shipment.details


@register_step
def roll_back_savepoint(tenant, number):
    shipment = get_shipment(tenant, number)
    with transaction.atomic():
        try:
            with transaction.atomic():
                shipment.events.create(account_id=shipment.account_id, kind="undone")
                shipment.items.create(sku="a")
        except IntegrityError:
            shipment.events.create(account_id=shipment.account_id, kind="duplicate")
        shipment.items.update_or_create(sku="b", defaults={"quantity": 7})
        shipment.items.get_or_create(sku="d")
    return sorted(shipment.events.values_list("kind", flat=True))


@register_step
def update_in_bulk(tenant, number):
    shipment = get_shipment(tenant, number)
    items = list(shipment.items.order_by("sku"))
    for index, item in enumerate(items):
        item.quantity += index
    Item.objects.bulk_update(items, ["quantity"])
    Item.objects.bulk_create([Item(shipment=shipment, sku=sku) for sku in "de"], ignore_conflicts=True)
    return list(shipment.items.order_by("sku").values_list("sku", "quantity"))


@register_step
def update_through_join(tenant, number):
    items = Item.objects.filter(shipment__account=get_account(tenant, number), sku="c")
    return items.update(quantity=F("quantity") + 1)


@register_step
def update_through_unique_join(tenant, number):
    return Item.objects.filter(shipment__tracking=f"{tenant}-{number}").update(quantity=F("quantity") + 1)


@register_step
def lock_with_account(tenant, number):
    with transaction.atomic():
        shipment = Shipment.objects.select_related("account").select_for_update().get(tracking=f"{tenant}-{number}")
        shipment.account.balance += 1
        shipment.account.save(update_fields=["balance"])
        return shipment.account.balance


@register_step
def increment_shared_account(tenant, number):
    with transaction.atomic():
        account = Account.objects.select_for_update().get(name=f"shared-{number % 3}")
        account.balance += 1
        account.save()


@register_step
def list_page(tenant, number):
    shipments = filter_shipments(tenant).select_related("account", "carrier").prefetch_related("items", "events")
    page = Paginator(shipments, 4).get_page(number % 3 + 1)
    return page.paginator.count, [
        (s.tracking, s.account.balance, s.carrier.rate, sum(i.quantity for i in s.items.all()), len(s.events.all()))
        for s in page
    ]


@register_step
def aggregate_accounts(tenant, number):
    accounts = Account.objects.filter(name__startswith=f"{tenant}-").order_by("name")
    totals = accounts.annotate(count=Count("shipments", distinct=True), total=Sum("shipments__items__quantity"))
    return list(totals.values_list("name", "count", "total"))


@register_step
def annotate_account(tenant, number):
    events = Event.objects.filter(shipment=OuterRef("pk")).order_by("kind")
    shipments = get_account(tenant, number).shipments.filter(Exists(events), details__number__gte=number - 6)
    rows = shipments.annotate(kind=Subquery(events.values("kind")[:1]), largest=Max("items__quantity"))
    return list(rows.order_by("tracking").values_list("tracking", "kind", "largest"))


@register_step
def iterate_with_cursor(tenant, number):
    shipments = get_account(tenant, number).shipments.order_by("tracking")
    return [shipment.tracking for shipment in shipments.iterator(chunk_size=2)]


@register_step
def iterate_and_save(tenant, number):
    with transaction.atomic():
        for shipment in get_account(tenant, number).shipments.filter(status="BOOKED").iterator(chunk_size=2):
            shipment.status = Shipment.Status.DELIVERED
            shipment.save(update_fields=["status"])


@register_step
def write_audit_entry(tenant, number):
    with transaction.atomic():
        AuditEntry.objects.create(message=f"{tenant}-{number}")
        return filter_shipments(tenant).filter(Exists(AuditEntry.objects.filter(message=OuterRef("tracking")))).count()


@register_step
def delete_shipment(tenant, number):
    return Shipment.objects.filter(tracking=f"{tenant}-{number - 4}", details__number__gt=3).delete()


@register_step
def open_and_close_account(tenant, number):
    with transaction.atomic():
        account = Account.objects.create(name=f"closed-{tenant}")
        for suffix in "ab":
            shipment = account.shipments.create(tracking=f"closed-{tenant}-{suffix}")
            shipment.items.create(sku="a", quantity=number)
            shipment.events.create(account=account, kind="created")
    quantity = Item.objects.get(shipment__tracking=f"closed-{tenant}-a").quantity
    return quantity, Account.objects.get(name=f"closed-{tenant}").delete()


def answer_request(line, lock=threading.Lock()):
    request = json.loads(line)
    try:
        request["result"] = STEPS[request["step"]](request["tenant"], request["number"])
    except Exception as error:
        request["error"] = repr(error)
    with lock:
        print(json.dumps(request, default=str, sort_keys=True), flush=True)


if sys.argv[1:] == ["create"]:
    with connection.schema_editor() as editor:
        for model in Carrier, Account, Shipment, Event, Item, AuditEntry:
            editor.create_model(model)
    Account.objects.bulk_create(Account(name=f"shared-{number}") for number in range(3))
    sys.exit()
MIGRATIONS = {
    "alter": [
        [
            migrations.AddField("shipment", "note", models.CharField(max_length=10, null=True, db_index=True)),
            migrations.AlterField("shipment", "note", models.CharField(max_length=40, null=True, db_index=True)),
        ],
        [
            migrations.AddField("item", "obsolete", models.IntegerField(null=True)),
            migrations.RemoveField("item", "obsolete"),
        ],
        [migrations.AddIndex("event", models.Index(fields=["kind"], name="events_kind"))],
    ],
    "alter-several": [
        [
            migrations.AddField("shipment", "remark", models.TextField(null=True)),
            migrations.AddField("item", "obsolete", models.IntegerField(null=True)),
            migrations.RemoveField("item", "obsolete"),
            migrations.AddIndex("event", models.Index(fields=["kind", "id"], name="events_kind_id")),
        ],
    ],
}
if sys.argv[1:]:
    MigrationRecorder(connection).ensure_schema()
    for number, operations in enumerate(MIGRATIONS[sys.argv[1]]):
        migration = migrations.Migration(f"{sys.argv[1]}_{number}", "__main__")
        migration.operations = operations
        MigrationExecutor(connection).apply_migration(ProjectState.from_apps(apps), migration)
    sys.exit()
print(json.dumps(list(STEPS)), flush=True)
with ThreadPoolExecutor(4) as executor:
    for request_line in sys.stdin:
        executor.submit(answer_request, request_line)
