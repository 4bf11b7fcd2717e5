"""Prints what Django's migrations and ORM return from the database at $DATABASE_URL."""

import os
from contextlib import ExitStack
from urllib.parse import urlsplit

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, connections, transaction
from django.db.models import F, Value
from django.db.models.functions import Concat

url = urlsplit(os.environ["DATABASE_URL"])
database = {
    "ENGINE": "django.db.backends.postgresql", "NAME": url.path[1:], "USER": url.username, "PASSWORD": url.password,
    "HOST": url.hostname, "PORT": url.port,
}
OTHER_ALIASES = ["first", "second"]
settings.configure(
    DATABASES={"default": {**database, "TIME_ZONE": "Asia/Tokyo"}, **{alias: dict(database) for alias in OTHER_ALIASES}},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"], USE_TZ=True, SECRET_KEY="test",
)
django.setup()
from django.contrib.auth.models import Group, User  # noqa: E402 (needs the settings)


def get_time_zone(alias):
    with connections[alias].cursor() as cursor:
        cursor.execute("SHOW TimeZone")
        return cursor.fetchone()


def report(label, value, other_aliases=OTHER_ALIASES):
    """Prints value, and lets each of other_aliases hold a server connection at once."""
    with ExitStack() as stack:
        for alias in other_aliases:
            stack.enter_context(transaction.atomic(using=alias))
            print(alias, get_time_zone(alias))
    print(label, value, get_time_zone("default"))


call_command("migrate")
report("migrate", sorted(name for name in connection.introspection.table_names() if name.startswith("auth")))
users = User.objects.bulk_create(User(username=f"user{index}") for index in range(7))
report("bulk_create", [user.id for user in users])
with transaction.atomic():
    group, _ = Group.objects.get_or_create(name="staff")
    group.user_set.add(*User.objects.select_for_update().order_by("id")[:3])
    try:
        with transaction.atomic():
            User.objects.update(last_name="rolled back")
            User.objects.create(username="user0")
    except IntegrityError as error:
        print(error)
report("update", User.objects.filter(groups=group).update(first_name=Concat(F("username"), Value("é"))))
# Outside a transaction, iterator declares a cursor WITH HOLD.
for row in User.objects.order_by("id").values_list("id", "first_name", "last_name").iterator(chunk_size=2):
    report("iterator", row, OTHER_ALIASES[:1])
report("delete", User.objects.filter(id__lt=3).delete())
call_command("migrate", "contenttypes", "zero")
report("reverse", [name for name in connection.introspection.table_names() if name.startswith("auth")])
